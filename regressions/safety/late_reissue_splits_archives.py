"""Expected: after a move of a task of 0.3.0 has been reissued, the operations that followed it are on that task (O11).
The archive that wrote the move off had given them to a namesake or to an item of their own, and differed for good.
"""

from support.case import IS_CONTROL, check_condition
from support.late_reissue import run_late_reissue

FIRST, SECOND = {"title": "first"}, ("other", {"title": "second"})
EDITED = FIRST | {"status": "done"}
# The operations, the options of `run_late_reissue`, and the expected items.
SCENARIOS = [
    (["edit"], {}, [SECOND, ("target", EDITED)]),
    (["edit"], {"namesake": None}, [("target", EDITED)]),
    (["edit"], {"namesake": "passed"}, [SECOND, ("target", EDITED)]),
    (["edit"], {"is_provisional": True}, [SECOND, ("target", EDITED)]),
    (["edit"], {"is_provisional": True, "namesake": "passed"}, [SECOND, ("target", EDITED)]),
    (["edit"], {"is_provisional": True, "loses_create": True}, [SECOND, ("target", EDITED)]),
    (["delete"], {}, [SECOND]),
    (["delete"], {"namesake": "passed"}, [SECOND]),
    (["delete"], {"is_provisional": True, "loses_create": True}, [SECOND]),
    (["move", "edit_next"], {"namesake": "passed"}, [("next", EDITED), SECOND]),
    (["move", "edit_next"], {"loses_create": True}, [("next", EDITED), SECOND]),
    (["move", "edit_next"], {"loses_create": True, "namesake": "passed"}, [("next", EDITED), SECOND]),
    (["edit"], {"later": ["note"]}, [SECOND, ("target", EDITED | {"note": "seen"})]),
    (["edit"], {"later": ["move"]}, [("next", EDITED), SECOND]),
    (["edit"], {"later": ["delete"], "loses_create": True}, [SECOND]),
]

failures = []
for operations, options, expected in SCENARIOS:
    shown = run_late_reissue(operations, has_write_off=not IS_CONTROL, **options)
    if shown != [expected, expected, [item for item in expected if item != SECOND]]:
        failures.append(f"after {operations} with {options}, the archives and the tablet show {shown}")
check_condition(not failures, "; ".join(failures))
