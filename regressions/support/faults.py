"""Builds faults.c and controls the errors that it injects into one node."""

import subprocess
import tempfile
from pathlib import Path

from support.case import get_cached_directory


def build_library(source_path):
    def compile_source(directory):
        return subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", directory / "library.so", source_path], check=True, capture_output=True
        )

    return str(get_cached_directory(source_path.name, compile_source) / "library.so")


class Faults:
    """Start the node of `data_directory` with `environment`. faults.c lists the triggers."""

    def __init__(self, data_directory):
        self.directory, self.data_directory = Path(tempfile.mkdtemp()), Path(data_directory).resolve()
        self.environment = {
            "LD_PRELOAD": build_library(Path(__file__).with_name("faults.c")),
            "FAULT_DIRECTORY": str(self.directory),
            "FAULT_DATA_DIRECTORY": str(self.data_directory),
        }

    def set_trigger(self, name, content=""):
        (self.directory / name).write_text(content)

    def set_quota(self, free_bytes, error_number):
        used_bytes = sum(path.stat().st_size for path in self.data_directory.rglob("*") if path.is_file())
        self.set_trigger("quota", f"{used_bytes + free_bytes} {error_number}")

    def assert_injected(self):
        assert (self.directory / "injected").exists(), (
            "faults.c injected no error; adapt it to the system calls of the store"
        )
