# Open: a written-off name or closing can outlast meetings with an archive

**Found by** an independent model tester of the fixes of sessions. 0.4.0 fails all three cases too.

| Expected failure | How it shows | Cause |
|---|---|---|
| `restored_archive_named_by_late_joiner` | Every holder shows the written-off name | The restored archive learns the board from a tablet that knows only that name. The others then [take the archive's](bug-names-of-unknown-age.md), even the creator. |
| `upgraded_tablet_confirms_name` | One holder keeps it | A name from 0.4.0 is passed on like a first name, so the receiver never asks an archive. |
| `relay_keeps_written_off_close` | A relay lists an unstored board as closed | An archive's answer has only names. |

**Fix.** None, and no code was tried.
