"""Expected: `fleet check` reports a violation only if a promise is broken (C36).
Without the fix: an id of the set-up is created on another board, and every disk with that create is lost. The checker
requires the item there.
"""

from support.campaigns import check_campaign_seed

check_campaign_seed("--seasons", 1_100_304)
