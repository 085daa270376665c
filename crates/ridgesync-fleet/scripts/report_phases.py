#!/usr/bin/env python3
"""Prints where the time of a shift change went, from the output of `catch_up_load.py measure`."""

import argparse
import json
import math
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

# 20,000 B/s of packets, each with 1,448 of 1,514 bytes for the stream.
PAYLOAD_BYTES_PER_S = 19128
# The response counts as started once this share of the received bytes has arrived. Repairs can precede it.
RESPONSE_START_SHARE = 0.1


@dataclass
class Sample:
    time_s: float
    sent_bytes: int
    received_bytes: int
    cpu_s: float
    disk_wait_count: int

    def compute_link_time_s(self) -> float:
        return (self.sent_bytes + self.received_bytes) / PAYLOAD_BYTES_PER_S


@dataclass
class CatchUp:
    samples: list[Sample]
    current_s: float

    def find_response_start(self) -> Sample:
        threshold = RESPONSE_START_SHARE * self.samples[-1].received_bytes
        return next(sample for sample in self.samples if sample.received_bytes >= threshold)

    def list_figures(self) -> dict[str, float]:
        start, last = self.find_response_start(), self.samples[-1]
        return {
            "s until connected": next((s.time_s for s in self.samples if s.received_bytes), math.inf),
            "s until a tenth is downloaded": start.time_s,
            "s until current": self.current_s,
            "s of its bytes on the link": last.compute_link_time_s(),
            "kB sent": last.sent_bytes / 1e3,
            "kB received": last.received_bytes / 1e3,
            "s of its CPU": last.cpu_s,
        }

    def divide_time(self, end_s: float) -> dict[str, float]:
        """Seconds by activity until `end_s`. Computing and the disk overlap with the others."""
        samples = [sample for sample in self.samples if sample.time_s <= end_s] or self.samples[:1]
        last = samples[-1]
        start = min(self.find_response_start(), last, key=lambda sample: sample.time_s)
        early_wait_s = start.time_s - start.compute_link_time_s()
        return {
            "all": last.time_s,
            "sending or receiving": last.compute_link_time_s(),
            "waiting for the response": early_wait_s,
            "waiting within or after it": last.time_s - last.compute_link_time_s() - early_wait_s,
            "computing": last.cpu_s,
            "on disk": last.time_s * sum(sample.disk_wait_count > 0 for sample in samples) / len(samples),
        }


def compute_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1]


def print_shares(title: str, catch_ups: list[CatchUp], end_s: float) -> None:
    times = [catch_up.divide_time(end_s) for catch_up in catch_ups]
    totals = {name: sum(time[name] for time in times) for name in times[0]}
    total_s = totals.pop("all")
    print(f"{title}:", ", ".join(f"{name} {value / total_s:.1%}" for name, value in totals.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    lines = [line for path in parser.parse_args().files for line in path.read_text().splitlines()]
    catch_ups = [
        CatchUp([Sample(*sample) for sample in record["samples"]], record["current_after_s"] or math.inf)
        for record in map(json.loads, lines)
    ]
    catch_ups.sort(key=lambda catch_up: catch_up.current_s)
    figures = [catch_up.list_figures() for catch_up in catch_ups]
    tail_count = math.ceil(len(catch_ups) / 100)
    print(f"| {len(catch_ups)} tablets | half | 90% | 99% | last | median of the last 1% |")
    print("|---|--:|--:|--:|--:|--:|")
    for name in figures[0]:
        values = [row[name] for row in figures]
        cells = [compute_quantile(values, quantile) for quantile in (0.5, 0.9, 0.99, 1)]
        cells.append(compute_quantile(values[-tail_count:], 0.5))
        print(f"| {name} |", " | ".join(f"{cell:,.1f}" for cell in cells), "|")
    print_shares("Until 90% were current", catch_ups, compute_quantile((c.current_s for c in catch_ups), 0.9))
    print_shares("The last 1%", catch_ups[-tail_count:], math.inf)


if __name__ == "__main__":
    main()
