"""Expected: a tablet keeps showing a repaired edit after a losing move has taken it to an unstored board, also after a
restart, and passes it on. A prototype that derived repairs from the stored slots alone listed the task as pending.
"""

from support.bundles import export_bundle, import_bundle
from support.case import check_condition
from support.derived_repair import EDITED_FIELDS, StrandedEdit
from support.meetings import complete_meeting
from support.operations import build_move

case = StrandedEdit()
case.deliver_edit()
case.editor.commit_operations(build_move(case.source, "task", case.unstored))
complete_meeting(case.editor, case.relays[2], relay=False)
# A bundle reaches the holder without a peer for which it would publish the repair.
export_bundle(case.relays[2], path := f"{case.fleet.directory}/relay.bundle")
import_bundle(case.holder, path)
shown = {"after the move": case.read_fields(case.holder)}
case.holder.kill()
case.holder.start()
shown["after a restart"] = case.read_fields(case.holder)
for node in (case.relays[2], case.reader):
    complete_meeting(node, case.holder, relay=False)
    shown[node.name] = case.read_fields(node)
check_condition(all(fields == EDITED_FIELDS for fields in shown.values()), f"the fields are {shown}")
