"""Finds the cases of a suite and runs each in its own process group and temporary directory."""

import argparse
import ast
import collections
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

SUPPORT_PARENT = Path(__file__).resolve().parent.parent
DEFAULT_TIMEOUT_S = 300
MAX_REASON_LENGTH = 500
OUTPUT_TAIL_LINE_COUNT = 25
# The variables that name the binaries of releases 0.3.0 to 0.7.0, and the commit to build if one is not set.
RELEASE_COMMITS = {
    "REGRESSION_PREVIOUS_BINARY": "995f562",
    "REGRESSION_0_4_BINARY": "fddf0b0",
    "REGRESSION_0_5_BINARY": "e7399e8",
    "REGRESSION_0_6_BINARY": "24b4a28a",
    "REGRESSION_0_7_BINARY": "b1624f98",
}
# The verdicts of a case that expected_failures.txt lists.
LISTED_VERDICTS = {"FAIL": "XFAIL", "PASS": "XPASS"}


@dataclass(frozen=True)
class Case:
    group: str
    name: str
    path: Path
    timeout_s: int
    description: str

    def get_selectors(self):
        return {self.group, self.name, f"{self.group}/{self.name}"}


def find_cases(suite_directory, groups):
    """Each file GROUP/NAME.py is a case. A line `TIMEOUT_S = N` in it replaces DEFAULT_TIMEOUT_S."""
    cases = []
    for group in groups:
        for path in sorted((suite_directory / group).glob("*.py")):
            source = path.read_text(encoding="utf-8")
            match = re.search(r"^TIMEOUT_S = (\d+)$", source, re.MULTILINE)
            timeout_s = int(match[1]) if match else DEFAULT_TIMEOUT_S
            cases.append(Case(group, path.stem, path, timeout_s, ast.get_docstring(ast.parse(source))))
    return cases


def read_expected_failures(path, cases):
    """Returns the members of `cases` that the file lists as GROUP/CASE. A comment starts with `#`."""
    names = {line.partition("#")[0].strip() for line in path.read_text(encoding="utf-8").splitlines()} - {""}
    cases_by_name = {f"{case.group}/{case.name}": case for case in cases}
    if unknown_names := names - cases_by_name.keys():
        sys.exit(f"{path} lists the unknown cases {sorted(unknown_names)}")
    return {cases_by_name[name] for name in names}


def build_released_binaries():
    for variable, commit in RELEASE_COMMITS.items():
        if variable not in os.environ:
            command = [SUPPORT_PARENT.parent / ".ci/build-release", commit]
            os.environ[variable] = subprocess.check_output(command, text=True).strip()


def parse_arguments(cases):
    parser = argparse.ArgumentParser(description="Runs the ridgesync regression cases.")
    parser.add_argument("--binary", type=Path, metavar="PATH", help="the ridgesync executable")
    parser.add_argument("--list", action="store_true", help="print the selected cases and exit")
    job_count = min(8, len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--jobs", type=int, default=job_count, metavar="N", help=f"parallel cases (default {job_count})"
    )
    parser.add_argument("--timeout-s", type=int, metavar="N", help="replaces the timeout of every case")
    parser.add_argument("--verbose", action="store_true", help="print each case's docstring and output")
    parser.add_argument("selectors", nargs="*", metavar="GROUP|CASE", help="default: every case")
    arguments = parser.parse_intermixed_args()
    for selector in arguments.selectors:
        if not any(selector in case.get_selectors() for case in cases):
            parser.error(f"unknown group or case {selector!r}; --list prints the cases")
    arguments.cases = [
        case for case in cases if not arguments.selectors or case.get_selectors() & set(arguments.selectors)
    ]
    if arguments.jobs < 1:
        parser.error(f"--jobs {arguments.jobs} is below 1")
    if not arguments.list:
        if arguments.binary is None:
            parser.error("--binary is required")
        if not arguments.binary.is_file() or not os.access(arguments.binary, os.X_OK):
            parser.error(f"--binary {arguments.binary} is not an executable file")
    return arguments


def run_case(case, arguments, run_directory, is_stopping):
    """Returns the verdict, its reason, the duration in seconds and the output of the case."""
    start_time, timeout_s = time.monotonic(), arguments.timeout_s or case.timeout_s
    with tempfile.TemporaryDirectory(dir=run_directory, ignore_cleanup_errors=True) as directory:
        verdict_path, output_path = Path(directory, "verdict"), Path(directory, "output")
        # RIDGESYNC_* variables are node options, and could add peers or change defaults.
        environment = {key: value for key, value in os.environ.items() if not key.startswith("RIDGESYNC_")}
        environment |= {
            "PYTHONPATH": str(SUPPORT_PARENT),
            "PYTHONDONTWRITEBYTECODE": "1",
            "PYTHONUTF8": "1",
            "PYTHONOPTIMIZE": "",
            "TMPDIR": directory,
            "SQLITE_TMPDIR": directory,
            "REGRESSION_BINARY": str(arguments.binary.absolute()),
            "REGRESSION_CACHE_DIRECTORY": run_directory,
        }
        command = [sys.executable, "-u", "-m", "support.execute", case.path, verdict_path]
        with output_path.open("wb") as output_file:
            process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=output_file,
                cwd=directory,
                env=environment,
                start_new_session=True,
            )
        # WNOWAIT keeps the process group id reserved until the group has been killed.
        while not os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if is_stopping.wait(0.05) or time.monotonic() - start_time > timeout_s:
                break
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        duration_s = time.monotonic() - start_time
        if verdict_path.exists():
            verdict, _, reason = verdict_path.read_text(encoding="utf-8").partition(" ")
        elif duration_s > timeout_s:
            verdict, reason = "ERROR", f"the case exceeded timeout_s {timeout_s}"
        else:
            verdict, reason = "ERROR", f"the case exited with status {process.returncode} and no verdict"
        return (
            verdict,
            " ".join(reason.split())[:MAX_REASON_LENGTH],
            duration_s,
            output_path.read_text(errors="replace"),
        )


def run_suite(suite_directory, groups):
    """Returns the exit status: 0 if the selected cases fail exactly where expected_failures.txt says, otherwise 1."""
    cases = find_cases(suite_directory, groups)
    arguments = parse_arguments(cases)
    if arguments.list:
        print("\n".join(f"{case.group}/{case.name}" for case in arguments.cases))
        return 0
    expected_failures = read_expected_failures(suite_directory / "expected_failures.txt", cases)
    if os.environ.get("REGRESSION_CONTROL") == "1":
        expected_failures.clear()
    build_released_binaries()
    # SystemExit unwinds the stack, so the running cases lose their processes and files.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
    counts, is_stopping, start_time = collections.Counter(), threading.Event(), time.monotonic()
    with tempfile.TemporaryDirectory(prefix="ridgesync-regressions-") as run_directory:
        pool = ThreadPoolExecutor(arguments.jobs)
        try:
            slowest_first = sorted(arguments.cases, key=lambda case: -case.timeout_s)
            futures = {
                pool.submit(run_case, case, arguments, os.path.realpath(run_directory), is_stopping): case
                for case in slowest_first
            }
            for future in as_completed(futures):
                case, (verdict, reason, duration_s, output) = futures[future], future.result()
                if case in expected_failures:
                    verdict = LISTED_VERDICTS.get(verdict, verdict)
                counts[verdict] += 1
                print(
                    f"{verdict} {case.group}/{case.name} ({duration_s:.1f} s){': ' + reason if reason else ''}",
                    flush=True,
                )
                if arguments.verbose or verdict == "ERROR":
                    lines = output.splitlines()[0 if arguments.verbose else -OUTPUT_TAIL_LINE_COUNT :]
                    print(f"--- {case.name}", case.description, *lines, sep="\n", file=sys.stderr, flush=True)
        finally:
            is_stopping.set()
            pool.shutdown(cancel_futures=True)
    print(
        f"{counts['PASS']} passed, {counts['FAIL']} failed, {counts['ERROR']} errors, {counts['XFAIL']} expected "
        f"failures, {counts['XPASS']} unexpected passes ({time.monotonic() - start_time:.0f} s)"
    )
    return int(counts["PASS"] + counts["XFAIL"] != len(arguments.cases))
