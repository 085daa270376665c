"""Expected: after any mix of meetings, cut links, live sessions, files, kills and restores of the archive, meetings
along a chain of relays leave each attachment on the archive, and no tablet waits for a confirmation.

0.7.0: the archive lacks those that were confirmed after its backup. The control restores nothing.
"""

import os
import random

from support.attachments import add_attachment, count_attachments, get_attachment_state, read_attachment
from support.bundles import export_bundle, import_bundle
from support.case import IS_CONTROL, check_condition
from support.fleet import Fleet
from support.meetings import complete_meeting, sync_in_window

SEED = int(os.environ.get("REGRESSION_SEED", "1"))

fleet, generator = Fleet(), random.Random(SEED)
archive = fleet.add_node("archive", is_archive=True)
tablets = [fleet.add_node(f"tablet-{index}") for index in range(3)]
backups, paths = [archive.create_backup()], []
for step in range(80):
    tablet = generator.choice(tablets)
    peer = generator.choice([node for node in (archive, archive, *tablets) if node is not tablet])
    action = generator.choice(["add", "read", "meet", "meet", "cut", "live", "file", "kill", "backup", "restore"])
    if action == "add":
        paths.append(add_attachment(tablet, generator.randbytes(generator.randrange(1, 100_000))))
    elif action == "read" and paths:
        read_attachment(tablet, generator.choice(paths))
    elif action in ("meet", "live"):
        complete_meeting(tablet, peer, live=action == "live")
    elif action == "cut":
        sync_in_window(tablet, peer, generator.randrange(6_000, 60_000))
    elif action == "file":
        path = f"{fleet.directory}/{step}.bundle"
        export_bundle(tablet, path)
        import_bundle(peer, path, path + ".reply")
        import_bundle(tablet, path + ".reply")
    elif action == "kill":
        peer.kill()
        peer.start()
    elif action == "backup":
        backups.append(archive.create_backup(f"backup-{step}"))
    elif action == "restore" and not IS_CONTROL:
        archive.restore_backup(generator.choice(backups))

chain = list(zip(tablets, [archive, *tablets], strict=False))
for node, peer in (chain + chain[::-1]) * 3:
    complete_meeting(node, peer)
states = [get_attachment_state(archive, path) for path in paths]
counts = [count_attachments(node, kind) for node in tablets for kind in ("unarchived", "undelivered", "requested")]
check_condition(
    set(states) == {"archived"} and not any(counts),
    f"seed {SEED}: the archive has {states}, and the counts are {counts}",
)
