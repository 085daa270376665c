"""Expected: an import that a restricted board cannot take writes nothing, and names the line.
A faulty build checked only the limits of ordinary boards, and so created boards before the node refused a row.
"""

import json

from support.case import IS_CONTROL, check_condition
from support.cli import run_cli
from support.fleet import Fleet

fleet = Fleet()
medic = fleet.add_node("medic")
fleet.run_command("grant", "medic", "medical", "--data-dir", medic.directory)
scale = 2 if IS_CONTROL else 1
rows = {
    "value": {"board": "Ward", "item": "p", "fields": {"note": "a" * 200_000 * scale}},
    "item": {"board": "Ward", "item": "p", "fields": dict.fromkeys("abcd", "a" * 120_000 * scale)},
    "name": {"board": "n" * 800 * scale, "item": "p", "fields": {"note": "a"}},
}
failures = {}
for limit, row in rows.items():
    lines = [json.dumps(line) for line in ({"board": "Valid", "item": "q", "fields": {"note": "a"}}, row)]
    result = run_cli(medic, "import", "-", "--format", "jsonl", "--access-group", "medical", stdin="\n".join(lines))
    if "line 2" not in result.stderr or medic.read_snapshot()["boards"]:
        failures[limit] = result.stderr.strip()
check_condition(not failures, f"imports that wrote, or named no line: {failures}")
