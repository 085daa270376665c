# Write-offs

> Declaring a lost transaction empty, and its return.

## Problem

In 0.3.0 an archive stored an empty entry for a written-off dot only if it lacked the entry, and tablets took new snapshots
from an archive. The review found five faults: two archives stayed different if one got the entry before the notice, a join during
the notice kept the lost effects, tablets behind gateways never converged, a later addition to a lost create vanished, and a lost
entry without dependents was never named.

## Options

| Option | Verdict |
|---|---|
| The write-off is final, and an archive that shows the entry rebuilds its boards | Converges, but destroys a saved transaction whose author was only offline. |
| Content is never removed: each board lists the dots that it applied as empty, and late content is patched in | Needs a second delivery path beside cuts. A tablet that has the effects only from a snapshot has no slice to offer, so snapshots stay necessary anyway. |
| Salvage each surviving slice by itself | Shows half a transaction: a salvaged departure without its arrival loses the task. |
| The author commits the content again as a new transaction | Counts twice if the author is restored from a backup, and does not help when only an archive has the copy. |
| **The dot is empty everywhere, and whoever holds it whole reissues it under a dot derived from the old one** | Chosen. |

The derived dot makes all reissues of one entry the same entry, so the ordinary log delivers it exactly once. A holder that shows the
original adds the reissue to its cut without applying it, so neither the author nor an archive recomputes anything. A snapshot names the
write-offs in its cut, so any peer can serve it. An archive gives a slot with edits but no location a create with the lowest stamp, or a repair.

## What failed

The model test with write-offs of late and lost entries found these, within 300 seeds each:

- A placeholder has stamp 0, so a step sent it before its predecessor. Steps now never send one, and each device keeps its own.
- Dictionaries differed when the notice arrived between a request and its plan, or after a session had cached the boards. A flag for the
  first request did not suffice; the request now carries a digest of the write-offs.

With the new sessions, 2 of about 330 seeds had a relay that asked for the same snapshots without end, since pieces that it had dropped again
counted as progress. The audit found a task that stayed pending for a value in a written-off entry; an archive now removes that field, for good.

Reasoning found two more:

- A reissue pushed before the notice would count twice, so the replica drops it until the notice is there.
- I wanted to spare the snapshots of tablets whose boards the entry did not touch. But their heads can follow another entry only through
  the written-off one, whose placeholder has no dependencies, and a joiner would then apply that entry twice. So every tablet that has passed
  the dot without holding it whole takes snapshots, as in 0.3.0.

Treating every write-off of a 0.3.0 tablet as new dropped the only snapshot of a left board in the upgrade fixture. Such a tablet now takes
snapshots only if a reissue appears, which is the case in which its archives disagreed.

Showing a slot without a location would have been simpler than the archive's create, but a late edit of an expired slot looks the same.

## Release 0.6.0

**Substitutes no longer wait for a complete log.** A destroyed or missing transaction kept a task pending for good. The archive now takes the latest surviving value, and looks again
when the slot changes or the log is complete. While its log has gaps, it replaces only absent values and its own substitutes: a shown value can come from a damaged entry.
The review ranks a substitute just below the real value. That needs a further field in every register and in the codec, and was not built. A correction instead takes the
least stamp above the lost one, which is below every edit that follows it. So a tablet can show a substitute beside a reissued original until the archive's correction arrives.

**A minimum version can wait for a written-off move.** The combined model found that the rival copy then stayed pending. A restoration ends the minimum by a tombstone. Raising the copy's
key would have made an arrival that no departure names, and voiding the source board would have disabled later minimums.

**One empty entry stands for many reissues.** After 1,000 reissues, a join of 40 boards took 125,516 bytes. It now passes the case's limit of 20,000. That entry is itself
reissued if it is written off, since heads rely on its dependencies.

**Two leads were not confirmed.** A supply reads 0 plus its later additions after the write-off of its create, as documented, and gets its count back with the reissue. In four orders of
two edits in one second, a reissue gave the winner that its original gave. In 0.5.0 a corrected substitute took the next counter, which can tie with such an edit; that may have been the lead.

**Open: a share of repairs that follows a lost share** (`repairs_wait_for_lost_share`). No code was tried. Independent writers do not suffice, since each commit also depends on the one before.
Each share would need the whole head set and dependencies by slot, and `unforwarded` assumes one order. An archive cannot write the gap off by itself: those entries may have been archived and followed by users' edits.

**Two of 2,000 further seeds of the combined model listed a move without a rival.** In one, an archive's substitute create on another board counted as a move, and lost to the reissued create (`substitute_create_is_listed_as_lost_move`). It is no move now.
In the other, a delete followed a move through a written-off move back. The surviving entries equal those of a concurrent delete, so the oracle now allows that.

## Versions that a repair or a move has copied

A repair has the winning key of its task, and a move its values. If those came from an entry that was then written off, they stayed without the rest of its transaction. The combined
model allowed that. Without the allowance, 18 of about 1,700 seeds failed: moves, deletes, values, and lost moves that were listed although they did not count.

| Option | Verdict |
|---|---|
| The archive overrules the copy by a slightly higher stamp, as it corrects substitutes | Rejected on paper. Each late rival and each reissue needs another correction, and tablets show half of the reissue until it arrives. |
| Drop every repair whose author had not heard of the write-off | Rejected on paper. Nobody knows the lost stamp, so that is every repair of the fleet, and moves still carry values. |
| Write the copying entry off, and reissue it without the version | Rejected on paper. It needs the operator's signature, and two archives could reissue different contents under one dot. |
| Each holder of a trimmed copy reports its stamps | Rejected on paper. Every lost entry would cause several notices and replacements, also if nothing copied it, and a snapshot leaves no trimmed copy. |
| **A device with a whole log reports the versions that have no original, and boards exclude them like those of a void copy** | Chosen. Of 22,000 seeds, one still failed on a write-off (below), and one on the oracle. |

- **The notice has a dot that no entry has, void in every cut.** My first design used the copying entry's dot, which can also be a void copy. The second used an empty entry of the archive, but a step could end between the copy and that entry.
- **The search keeps no state.** Each flushed state has been searched, so only the versions gained since then count, and nearly all have their original in the new entries. Otherwise it reads the whole log, as the rebuild then does.
  Only fleets with a write-off pay for it.
- **A retraction is a copy too.** In seed 18724, a tablet that still showed the lost move retracted the mark of the move before it, which then stayed unlisted. Its original is the departure that names that move, or one of an earlier release, which names none.
- **A wrong report heals itself.** The original stays in its slot, and a repair carries it again. So the search does not wait for other missing entries.
- **A task whose create is lost keeps none of its values,** also if a move has carried them. A task that was only edited never had them.

Five regression cases and two tests had expected the task on the destination of the written-off move. Substitutes remain for a field that only the lost entry had set, and for a gap in the log of the task itself.

### Logs with gaps

One destroyed entry on any board turned the search off for good, so a written-off move stayed without its draw (`log_gap_keeps_written_off_move`). Searching was not enough: such an archive cannot rebuild a board either.

| Option | Verdict |
|---|---|
| Let the operator write the destroyed entry off | Rejected on paper. It removes saved data that the boards still show. |
| Rebuild a board if its replay equals what it shows | Not built. It fails if the gap is on another item of that board. |
| **Report and replay a task if the log has as many of its operations as its slots have counted** | Chosen. It costs three more passes over the log for each report, and a report names at most 64 versions, since one without ids would cover unproven tasks. Not measured. |

The report still needs that proof. The replay is now [that of void copies](repeated-requests.md#an-archive-with-a-gap), which needs none.

### The search after an upgrade

Earlier releases kept such copies, so a device with a whole log searches all versions once, before its [check of their moves](recorded-facts.md#marks-of-earlier-releases). That check is
already durable and waits for a complete log, so the search needs no state. Later edits stay in both cases (`upgrade_keeps_copy_of_written_off_*`): they follow a task that returns to its source.

On an archive of 0.5.0 with 2 million items and 907,824 entries, it took 32 s: 19 s to hash the versions, and 13 s to read the log. Resident memory rose from 565 to 637 MB. That is one run of the development
build at a load of 60 on 32 cores, with the search forced, and it found nothing. Commits wait meanwhile. A find repeats both parts at least once, and rebuilds the task's boards; I did not measure that.

I expected this to be one line. I then forced the search in all 150 cases with an upgrade, also without a write-off, and found two faults:

- **False reports in four cases.** An expiry of 0.4.0 and its reversal write tombstones and keys that no client wrote, at or just above a client's stamp. A task with the mark of such an expiry is now compared only by second.
- **A late edit lost to a tombstone of 0.4.0.** An archive recognized that substitute by the lost stamp in a repair, which the exclusion now sets to 0. It accepts either.

### The limit of this format

A tablet that has not heard of the write-off can still copy a version. If a rebased tablet receives that entry before any archive, it shows the version until the report
(`unarchived_move_shows_written_off_value`). The author removes it from its own entries at its rebase, since its new snapshots lack the version.

The receiver cannot. Let A store X and Z, with X from a snapshot, and P store Y and Z. In one second, T and S each set a value of one of two tasks on X, and T also writes on Y. A restored archive lacks both. T is written off,
and the author of S is only offline. P rebases, and A moves the first task to Z.

1. If T has set that task's value, Atomic forbids P to show it.
2. If S has, Saved requires P to show the move, since A and P meet.

A slot has stamps but no dots, and a write-off has a dot but no stamp. The stores of A, P and the archive are equal in both histories, byte for byte
(`the_stores_of_a_mover_its_mate_and_the_archive_do_not_tell_a_written_off_value_from_a_saved_one`). So any rule on them breaks one promise.

| Option | Result |
|---|---|
| The archive gives P the interval of the lost stamp, and the surviving versions in it | Refuted by that test: the archive lacks S too, as is usual after a restore. A writer's first entry also has no lower bound. |
| A move names the dots of its values, or of the recent ones | Refuted by that test: A has no dots. |
| P holds back each move and repair until it is archived, unless its author has tagged it with the same write-offs | Built for steps, in commit `da1ac07d`. It costs nothing without a write-off, P did not show the value, and 43 cases of write-offs still passed. **But it breaks Saved:** after 10 days of daily meetings with A and the archive, P still lacked A's next addition on Z. Joins, rebases and entries that were archived before the notice would need further waits. |
| As above, but P checks a move whose source it stores | Not built. In a 48-hour catch-up, 4,314 of 6,930 arrivals (62%) come from other boards, and would still wait. The check alone would narrow the limit, but cannot tell a written-off value from one that a written-off repair had only carried. |
| A dot in each version | Not built, only estimated, with `codec_accounts` on that branch. It tells the histories apart for writes from 0.6.0 on. In the first, P would list the task as pending, since neither tablet has its earlier value. |
| **P shows the move, until the archive's report** | Kept. |

The dots would add about 19,500 bytes to a catch-up of 155,700, or 12% (the mean of eight tablets): 12,500 for the writers of 18,400 entries under an adaptive model by board, and 6,900 for their sequence numbers.
That leaves out 1,900 stamps from other boards, uploads and joins, and any gain in the stamps' model. Every fleet would pay it, and slots, slices and all their codec models would change.
It is the one known way to close this limit, and [release 0.7.0 has built it](version-dots.md).
