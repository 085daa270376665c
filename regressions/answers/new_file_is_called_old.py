"""Expected: the import of a new file that only asks for a board and an attachment says what a reply would send.
Without the fix: it says that the file "was imported before, or is older than this device's data".
"""

from support.attachments import add_attachment, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet

fleet = Fleet()
hq, crew = fleet.add_node("hq", is_archive=True), fleet.add_node("crew")
crew.change_replica_set(join=[hq.create_board()])
assert read_attachment(crew, add_attachment(hq, b"map")) is None
path = f"{fleet.directory}/crew.bundle"
export_bundle(crew, path)
output = import_bundle(hq, path)
check_condition(IS_CONTROL or ("before" not in output and "1 board and 1 requested attachment" in output), repr(output))
