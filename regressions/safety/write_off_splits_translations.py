"""Expected: all devices show the same tasks of 0.3.0 after a move has been written off (O11).
An archive translated the operations that followed the move with it, and another archive or a tablet without it. They
differed for good if no reissue followed, or if a namesake had been on the move's destination.
"""

from support.case import IS_CONTROL, check_condition
from support.late_reissue import run_late_reissue

FIRST, SECOND, STATUS = {"title": "first"}, {"title": "second", "owner": "crew"}, {"status": "done"}
EDITED, MOVE = FIRST | STATUS, ["move", "edit_next"]
ON_OTHER, ON_TARGET = ("other", SECOND), ("target", SECOND)
# The operations, the options of `run_late_reissue`, and the expected items with the move and without it.
WITHOUT_REISSUE = [
    (["edit"], {"namesake": None}, [("target", EDITED)], [("source", EDITED)]),
    (["edit"], {"namesake": "passed"}, [ON_OTHER, ("target", EDITED)], [ON_OTHER, ("source", EDITED)]),
    (["edit"], {"is_provisional": True}, [ON_OTHER, ("target", EDITED)], [ON_OTHER, ("source", EDITED)]),
    (["delete"], {"namesake": "target"}, [ON_TARGET], [ON_TARGET]),
    (
        MOVE,
        {"namesake": "passed", "loses_create": True},
        [("next", EDITED), ON_OTHER],
        [("next", STATUS), ON_OTHER],
    ),
]
# The operations, the options, and the expected items.
WITH_REISSUE = [
    (["edit"], {"namesake": "passed", "is_provisional": True, "loses_create": True}, [ON_OTHER, ("target", EDITED)]),
    (["delete"], {"namesake": "passed", "is_provisional": True, "is_namesake_newer": True}, [ON_OTHER]),
    (MOVE, {"namesake": "passed", "is_provisional": True, "loses_create": True}, [("next", EDITED), ON_OTHER]),
    (MOVE, {"namesake": "target", "loses_create": True}, [("next", EDITED), ON_TARGET]),
    (MOVE, {"namesake": "next"}, [("next", EDITED), ("next", SECOND)]),
]
SCENARIOS = [(operations, options | {"translator": "remote"}, items) for operations, options, items in WITH_REISSUE]
for operations, options, with_move, without_move in WITHOUT_REISSUE:
    SCENARIOS.append((operations, options | {"translator": "destroyed"}, with_move if IS_CONTROL else without_move))
# The only archive has no other evidence than the edit, so the second tablet must show its result.
MATE_OPTIONS = {"namesake": None, "loses_create": True, "translator": "mate"}
SCENARIOS.append((["edit"], MATE_OPTIONS, [("target", EDITED if IS_CONTROL else STATUS)]))

failures = []
for operations, options, expected in SCENARIOS:
    shown = run_late_reissue(operations, namesake_fields={"owner": "crew"}, has_write_off=not IS_CONTROL, **options)
    on_tablet = [item for item in expected if item[0] in ("target", "next")]
    matches = [
        len(items) == len(expected_items) and all(item in items for item in expected_items)
        for items, expected_items in zip(shown, [expected, expected, on_tablet], strict=True)
    ]
    if not all(matches):
        failures.append(f"after {operations} with {options}, the devices show {shown}")
check_condition(not failures, "; ".join(failures))
