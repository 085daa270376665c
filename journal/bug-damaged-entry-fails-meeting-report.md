# A damaged held-back entry turned a finished meeting into `storage_failed`

**Found by** the audit's campaign `damage`, in one of three seeds of an upgrade from 0.4.0.

**How it showed.** `POST /v1/sync` answered with status 500 and no report, although the meeting had taken place. Release 0.4.0 does the same.

**Cause.** The report counts the held-back entries. That read bypassed `Node::read_store`, so it neither reported the damage nor ran again.

**Fix.** It uses `read_store`, and reads directly only during a shutdown.

**Test.** The case `damaged_held_back_entry_fails_meeting`.

**Cost.** Not measured.
