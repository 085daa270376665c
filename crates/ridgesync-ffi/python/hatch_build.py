"""Adds the compiled library, its generated module and the licenses to the wheel."""

import os
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

BUILD_COMMAND = "cargo build --release --package ridgesync-ffi --features bindgen"
LIBRARY_NAME = "libridgesync_ffi.dylib" if sys.platform == "darwin" else "libridgesync_ffi.so"


class BindingsHook(BuildHookInterface[Any]):
    """Reads Cargo's output from RIDGESYNC_BUILD_DIR, by default the checkout's target/release."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        checkout = Path(self.root).parents[2]
        build_directory = checkout / os.environ.get("RIDGESYNC_BUILD_DIR", "target/release")
        library, generator = build_directory / LIBRARY_NAME, build_directory / "uniffi-bindgen"
        for path in (library, generator):
            if not path.is_file():
                raise FileNotFoundError(
                    f"{path} is missing: run `{BUILD_COMMAND}` or set RIDGESYNC_BUILD_DIR"
                )
        self.output_directory = tempfile.TemporaryDirectory()
        options = ["--no-format", "--language", "python", "--out-dir", self.output_directory.name]
        subprocess.run([generator, "generate", library, *options], cwd=checkout, check=True)
        module = Path(self.output_directory.name, "ridgesync.py")
        for path in (library, module, checkout / "LICENSE-APACHE", checkout / "LICENSE-MIT"):
            build_data["force_include"][str(path)] = f"ridgesync/{path.name}"
        # The module loads the library with ctypes, so the wheel fits any version of Python.
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self.output_directory.cleanup()
