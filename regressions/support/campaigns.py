"""Single seeds of the simulator's campaigns."""

import subprocess

from support.case import BINARY, IS_CONTROL, check_condition


def check_relays_only_seed(seed):
    """Requires that `seed` passes without direct meetings with an archive."""
    check_campaign_seed("--relays-only", seed)


def check_campaign_seed(option, seed):
    """Requires that `seed` passes in the campaign with `option`. The control is the seed before it."""
    command = [
        BINARY,
        "fleet",
        "campaign",
        option,
        "--first-seed",
        str(seed - IS_CONTROL),
        "--seeds",
        "1",
        "--threads",
        "1",
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    check_condition(result.returncode == 0, result.stdout.partition("\n")[0])
