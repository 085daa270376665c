#!/usr/bin/env python3
"""Prints one JSON line a second with a process's CPU seconds by thread name, and its memory."""

import argparse
import contextlib
import json
import os
import time
from collections import Counter
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id", type=int)
    process_directory = Path(f"/proc/{parser.parse_args().process_id}")
    # Threads that have ended keep their last count.
    threads: dict[str, tuple[str, int]] = {}
    while process_directory.exists():
        disk_wait_count = 0
        for path in process_directory.glob("task/*/stat"):
            with contextlib.suppress(OSError):
                name, _, text = path.read_text().partition("(")[2].rpartition(") ")
                fields = text.split()
                threads[path.parent.name] = (name, int(fields[11]) + int(fields[12]))
                disk_wait_count += fields[0] == "D"
        ticks: Counter[str] = Counter()
        for name, count in threads.values():
            ticks[name] += count
        machine_ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        resident_page_count = int((process_directory / "statm").read_text().split()[1])
        record = {
            "time": round(time.time(), 2),
            "cpu_s": {name: count / TICKS_PER_S for name, count in ticks.items()},
            "machine_idle_s": (machine_ticks[3] + machine_ticks[4]) / TICKS_PER_S,
            "disk_wait_count": disk_wait_count,
            "memory_mb": resident_page_count * os.sysconf("SC_PAGE_SIZE") // 10**6,
        }
        print(json.dumps(record), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
