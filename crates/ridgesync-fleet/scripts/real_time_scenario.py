#!/usr/bin/env python3
"""Turns the output of `ridgesync fleet generate` into minutes of peak traffic for `fleet run --real-time`.

docs/internals/tools.md has the commands, and the faults of machines that each scenario is meant for.
"""

import argparse
import json
import sys
from collections.abc import Iterator
from typing import Any

Line = dict[str, Any]

HOUR_S = 3600
BACKLOG_HOURS = 48
BACKLOG_END_S = 160
CATCH_UP_START_S = 200
CATCH_UP_SPREAD_S = 20
PASS_DURATION_S = 25
# All writes and faults end at these times. Fault-free rounds of meetings with an archive follow.
CATCH_UP_END_S = 360
LIVE_END_S = 600
FINAL_ROUND_DURATIONS_S = [50, 25, 20, 20]
TABLETS_PER_CREW = 5


def create_meeting(at: float, duration_s: float, link: str, devices: list[str]) -> Line:
    return {"type": "meeting", "at": at, "duration_s": duration_s, "link": link, "devices": devices}


def create_visit(at: float, duration_s: float, link: str, tablet: str, archives: list[str]) -> Line:
    return create_meeting(at, duration_s, link, [tablet, archives[get_crew_index(tablet) % len(archives)]])


def get_crew_index(tablet: str) -> int:
    return int(tablet.removeprefix("tablet-")) // TABLETS_PER_CREW


def is_offline(tablet: str) -> bool:
    """Whether `tablet` meets only its own crew before the catch-up."""
    return get_crew_index(tablet) % 5 < 2


def list_catch_up_events(
    writes: list[Line], meetings: list[Line], tablets: list[str], archives: list[str]
) -> Iterator[Line]:
    """Two crews in five miss 48 hours of writes, and then all catch up at once while the writes continue."""
    backlog_s, last_write_s = BACKLOG_HOURS * HOUR_S, float(writes[-1]["at"])

    def scale_time(at: float) -> float:
        if at <= backlog_s:
            return at / backlog_s * BACKLOG_END_S
        return BACKLOG_END_S + (at - backlog_s) / (last_write_s - backlog_s) * (
            CATCH_UP_END_S - BACKLOG_END_S
        )

    yield from ({**write, "at": scale_time(write["at"])} for write in writes)
    for meeting in meetings:
        at, devices = scale_time(meeting["at"]), meeting["devices"]
        if at > BACKLOG_END_S or devices[0] in archives:
            continue
        if devices[-1] in archives:
            if not is_offline(devices[0]) and at + PASS_DURATION_S < BACKLOG_END_S:
                yield create_visit(at, PASS_DURATION_S, "pass", devices[0], archives)
        elif len(set(map(get_crew_index, devices))) == 1 or not any(map(is_offline, devices)):
            yield create_meeting(at, 2, "wifi", devices)
    for index, tablet in enumerate(tablets):
        # The golden ratio spreads the tablets of each machine over the whole interval.
        fraction = index * 0.618034 % 1
        if is_offline(tablet):
            at = CATCH_UP_START_S + fraction * CATCH_UP_SPREAD_S
            yield create_visit(at, CATCH_UP_END_S - at, "satellite", tablet, archives)
        else:
            at = BACKLOG_END_S + fraction * (CATCH_UP_START_S - BACKLOG_END_S - PASS_DURATION_S)
            yield create_visit(at, PASS_DURATION_S, "pass", tablet, archives)


def list_live_events(
    writes: list[Line], _meetings: list[Line], tablets: list[str], archives: list[str]
) -> Iterator[Line]:
    """All devices write at a constant total rate, while each tablet has one live session with an archive."""
    for index, write in enumerate(writes):
        archive_index = index % (len(tablets) + len(archives))
        if write["type"] == "transaction" and archive_index < len(archives):
            write = {**write, "device": archives[archive_index]}
        yield {**write, "at": index / len(writes) * LIVE_END_S}
    yield from (create_visit(0, LIVE_END_S, "wifi", tablet, archives) for tablet in tablets)


def main() -> None:
    kinds = {"catch-up": (list_catch_up_events, CATCH_UP_END_S), "live": (list_live_events, LIVE_END_S)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=kinds)
    kind = parser.parse_args().kind
    list_events, active_end_s = kinds[kind]
    lines = [json.loads(line) for line in sys.stdin]

    def select_lines(*types: str) -> list[Line]:
        return [line for line in lines if line["type"] in types]

    archives = [device["name"] for device in select_lines("device") if device.get("archive")]
    tablets = [device["name"] for device in select_lines("device") if not device.get("archive")]
    events = list(
        list_events(select_lines("transaction", "join", "leave"), select_lines("meeting"), tablets, archives)
    )
    end_s = 0
    for duration_s in [active_end_s + 5, *FINAL_ROUND_DURATIONS_S]:
        if len(archives) > 1:
            events.append(create_meeting(end_s, duration_s - 1, "wifi", archives))
        if end_s > 0:
            events.extend(create_visit(end_s, duration_s - 1, "wifi", tablet, archives) for tablet in tablets)
        end_s += duration_s
    header = [
        {"type": "scenario", "name": kind, "duration_s": end_s},
        {"type": "link", "name": "wifi", "bytes_per_s": 2_500_000, "rtt_ms": 5},
        {"type": "link", "name": "satellite", "bytes_per_s": 20_000, "rtt_ms": 700},
        # The report's catch_up_s covers links of up to 20,000 B/s, so it leaves out these shorter catch-ups.
        {"type": "link", "name": "pass", "bytes_per_s": 20_001, "rtt_ms": 700},
    ]
    for line in header + select_lines("device", "board") + sorted(events, key=lambda event: event["at"]):
        print(json.dumps(line, separators=(",", ":")))


if __name__ == "__main__":
    main()
