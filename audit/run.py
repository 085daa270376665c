#!/usr/bin/env python3
"""Checks ridgesync's promises against real nodes that fail under load. See docs/internals/tools.md."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from campaign import DIRECT_PROFILES, Campaign
from camps import CAMP_PROFILES, CampCampaign
from cases import CASES, SLOW_CASES, UPGRADE_CASES
from fleet import RELEASE_0_4, Fleet, read_release
from lifecycle import LIFECYCLE_PROFILES, LifecycleCampaign
from repeated_requests import REPEATED_REQUEST_PROFILES, RepeatedRequestCampaign
from revocation import REVOCATION_PROFILES, RevocationCampaign

# These start on `--previous-binary`. The other campaigns check promises that release 0.4 breaks.
UPGRADE_PROFILES = CAMP_PROFILES | DIRECT_PROFILES
PROFILES_BY_TYPE = {
    CampCampaign: CAMP_PROFILES,
    Campaign: DIRECT_PROFILES,
    LifecycleCampaign: LIFECYCLE_PROFILES,
    RepeatedRequestCampaign: REPEATED_REQUEST_PROFILES,
    RevocationCampaign: REVOCATION_PROFILES,
}
PROFILES = {name: profile for profiles in PROFILES_BY_TYPE.values() for name, profile in profiles.items()}
# The checks that need a previous release before 0.4.
CHECKS_BEFORE_0_4 = {"upgraded-tasks"}
# A private mount namespace, in which an unprivileged user may mount a small file system.
UNSHARE = ["unshare", "--user", "--map-root-user", "--mount"]
REQUIRED_TOOLS = {
    "disk-full": UNSHARE,
    "repeated-request-on-full-disk": UNSHARE,
    "sync-before-acknowledgement": ["strace", "-Dz", "-o", "/dev/null"],
    "upgrade-on-full-disk": UNSHARE,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the ridgesync executable")
    parser.add_argument("--previous-binary", type=Path, help="an older release that campaigns upgrade from")
    parser.add_argument("--long", action="store_true", help="every case, and 4 seeds of 30 s per campaign")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seed-count", type=int, help="the number of seeds per campaign")
    parser.add_argument("--duration-s", type=float, help="the duration of each campaign's load")
    parser.add_argument("--jobs", type=int, default=4, help="the number of fleets that run at once")
    parser.add_argument("--only", nargs="+", choices=[*PROFILES, *CASES], help="the checks to run")
    parser.add_argument(
        "--upgrades",
        choices=["only", "omit"],
        help="only the campaigns and upgrade cases, or no upgrade case",
    )
    parser.add_argument("--worker-directory", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    for option, path in (("--binary", arguments.binary), ("--previous-binary", arguments.previous_binary)):
        if path and not path.is_file():
            parser.error(f"{option} {path} is not a file")
    slow_names = SLOW_CASES | {name for name, profile in PROFILES.items() if profile.catch_up}
    slow_names |= set(CAMP_PROFILES) - {"gateways", "gateways-archive-loss"}
    names = [*PROFILES, *CASES]
    if arguments.upgrades == "only":
        if not arguments.previous_binary:
            parser.error("--upgrades only needs --previous-binary")
        names = [name for name in names if name in UPGRADE_PROFILES or name in UPGRADE_CASES]
    elif arguments.upgrades == "omit":
        names = [name for name in names if name not in UPGRADE_CASES]
    if not (arguments.only or arguments.long):
        omitted_count = len(slow_names.intersection(names))
        print(f"skip {omitted_count} slow checks: they need --long", flush=True)
        names = [name for name in names if name not in slow_names]
    arguments.only = arguments.only or names
    arguments.seed_count = arguments.seed_count or (4 if arguments.long else 1)
    arguments.duration_s = arguments.duration_s or (30 if arguments.long else 8)
    return arguments


def run_worker(arguments: argparse.Namespace) -> int:
    """Runs one campaign or case, and prints its counts as JSON."""
    name, counts = arguments.only[0], Counter[str]()
    binary, upgrade_binary = arguments.binary.resolve(), None
    if arguments.previous_binary and (name in UPGRADE_PROFILES or name in UPGRADE_CASES):
        binary, upgrade_binary = arguments.previous_binary.resolve(), binary
    fleet = Fleet(binary, arguments.worker_directory, upgrade_binary)
    try:
        if name in PROFILES:
            campaign_type = next(key for key, profiles in PROFILES_BY_TYPE.items() if name in profiles)
            counts = campaign_type(fleet, PROFILES[name], arguments.seed).run(arguments.duration_s)
        else:
            CASES[name](fleet)
        fleet.check_logs()
    except Exception as error:
        (fleet.directory / "traceback.txt").write_text(traceback.format_exc())
        fleet.write_statuses()
        print(f"{type(error).__name__}: {error}")
        return 1
    finally:
        fleet.close()
    print(json.dumps(counts))
    return 0


def find_skip_reason(name: str, previous_binary: Path | None) -> str | None:
    tool = REQUIRED_TOOLS.get(name)
    if tool and not (shutil.which(tool[0]) and subprocess.run([*tool, "true"], check=False).returncode == 0):
        return f"`{' '.join(tool)}` cannot run here"
    if not previous_binary:
        return "it needs --previous-binary" if name in UPGRADE_CASES else None
    if read_release(previous_binary.resolve()) < RELEASE_0_4:
        return None
    return "it needs a --previous-binary before release 0.4" if name in CHECKS_BEFORE_0_4 else None


def start_worker(arguments: argparse.Namespace, name: str, seed: int) -> Counter[str]:
    if reason := find_skip_reason(name, arguments.previous_binary):
        print(f"skip {name}: {reason}", flush=True)
        return Counter(skipped=1)
    prefix = UNSHARE if REQUIRED_TOOLS.get(name) == UNSHARE else []
    directory = tempfile.mkdtemp(prefix=f"ridgesync-audit-{name}-{seed}-")
    command = [*prefix, sys.executable, __file__, "--binary", str(arguments.binary), "--only", name]
    command += [
        "--seed",
        str(seed),
        "--duration-s",
        str(arguments.duration_s),
        "--worker-directory",
        directory,
    ]
    if arguments.previous_binary:
        command += ["--previous-binary", str(arguments.previous_binary)]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if result.returncode:
        print(f"FAIL {name} seed {seed}: {result.stdout.strip()}\n     files: {directory}", flush=True)
        return Counter(failed=1)
    shutil.rmtree(directory)
    print(f"pass {name} seed {seed}", flush=True)
    return Counter(json.loads(result.stdout), passed=1)


def main() -> int:
    arguments = parse_arguments()
    if arguments.worker_directory:
        return run_worker(arguments)
    seeds = range(arguments.seed, arguments.seed + arguments.seed_count)
    runs = [(name, seed) for seed in seeds for name in arguments.only if name in PROFILES or seed == seeds[0]]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        totals = sum(executor.map(lambda run: start_worker(arguments, *run), runs), Counter[str]())
    print(json.dumps(totals, sort_keys=True))
    return int(totals["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
