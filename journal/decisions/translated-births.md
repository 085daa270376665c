# Births by translation

> A device with a whole log rewrites each operation of a release before 0.4 once, with the birth of the task that its author saw.

## Problem

Releases before 0.4 named a task by its id alone, so two tasks with one id merged when they reached one slot. Releases 0.4 and 0.5
[guessed](upgraded-tasks.md) identity from each device's partial state, and published the guesses as *successions* and *separations*. Those
conflicted in turn: 14 regression cases were open, and a separation gave up after 131,072 entries.

## Options

| option | verdict |
|---|---|
| One birth for all tasks with one id | Exact for unique ids and needs no migration, but a tablet cannot know that an id is unique. Not built. |
| Translate while applying, and leave the log | Dictionaries, transfers, history and restoration all read births from the log. Not built. |
| Let a tablet guess a birth | A wrong guess sends its writes to another task for good. Not built. |
| Drop all old repairs | A tablet that stores only a destination would lose an edit that it has shown, until a holder of the source repairs again. Not built. |
| Give supplies births | They never move, so they gain nothing, and the compensations of 0.5.0 are recognized by their bytes. Not built. |
| The task of the last arrival in the causal past | Passed all 14 cases, but changed what 0.5.0 showed: see below. Commit 65462755. |
| **The task whose values the author saw** | Chosen. |

An id with one task is only relabeled, repairs included, so its boards stay as they were. Only shared ids need the causal past. That search
visits the oldest entries first, so it has no limit. The code is larger than the 1,033 lines that it replaces.

## Which task an author saw

*Wrong guess: the one that arrived last.* Release 0.3.0 left a departed task's values in the slot, so a task that arrived later showed the title of
the later create. Users then edited and moved what they saw, and 0.5.0 followed them. Four fleets with 60 ids on 9 boards, where a model follows each title:

| written by | rule | items | wrong before | wrong after | right before, wrong after |
|---|---|--:|--:|--:|--:|
| 0.3.0 | last arrival | 517 | 173 | 69 | 15 |
| | values seen | 517 | 173 | 14 | 3 |
| 0.3.0, 0.5.0 | last arrival | 648 | 49 | 75 | 47 |
| | values seen | 648 | 49 | 20 | 4 |

Of those seven, six had a task and a supply with one id in one slot. In the other, two tasks with different incarnations had merged.

The translated log must give a later operation the same answer as the original would have. So a dropped repair leaves a tombstone, a *sighting*,
and a birth from 0.4 or 0.5 leaves another, which also keeps the task's suffix. An edit by this release names the arrival that its author saw.

## What failed

1. **Decisions that used concurrent entries.** The item models compare every device's translation of each entry, and differed on four kinds: repairs without keys, the task of a
   repair, the create stamp of a rebuilt move, and the task of a sighting. Each now asks the causal past.
2. **Merging two provisional slots kept a stated count** that had matched by chance, so a task stayed on two boards. The merged slot is now due.
3. **An edit without a birth can be on a supply or on a task.** A tablet applied it to the supply and never asked for a snapshot, and a task's greater
   incarnation replaced a supply. Only fleets of real binaries found these.
4. **A correction of 0.5.0 kept the other task's stamp on equal values**, so a later move seemed to carry that task: 2 of 18,155 items.
5. An archive's history index had the old births, so it is built again.

## Measurements

`audit/compare_upgrade.py`, development builds. Large fleets have 12 tablets and 120 boards, and each release writes about 3,000 transactions (seed 101).
A copy is one item on one device, compared at the first read after its upgrade.

| written by | ids | items | copies | copies changed | wrong before | wrong after |
|---|---|--:|--:|--:|--:|--:|
| 0.3.0 | unique | 18,454 | 54,562 | 0 | 0 | 0 |
| 0.3.0, no archive | unique | 18,453 | 54,623 | 0 | 0 | 0 |
| 0.3.0, unsent edits | unique | 18,880 | 54,676 | 0 | | 0 |
| 0.4.0 | unique | 18,456 | 54,516 | 0 | 0 | 0 |
| 0.5.0 | unique | 18,456 | 54,516 | 0 | 0 | 0 |
| 0.3.0, 0.4.0, 0.5.0 | unique | 19,288 | 55,287 | 0 | 0 | 0 |
| 0.3.0 | 2,000 | 17,770 | 51,952 | 260 | 208 | 0 |
| 0.3.0, 0.5.0 | 2,000 | 18,155 | 52,779 | 206 | 82 | 0 |
| The same, seed 102 | 2,000 | 18,205 | 53,291 | 219 | 72 | 0 |

Small fleets with 60 ids collide far more often. Six new seeds each, before fix 4:

| written by | items | wrong before | wrong after | right before, wrong after |
|---|--:|--:|--:|--:|
| 0.3.0 | 768 | 277 | 17 | 1 |
| 0.3.0, 0.4.0 | 1,017 | 243 | 28 | 0 |
| 0.3.0, 0.5.0 | 963 | 87 | 24 | 1 |

Seven such fleets with 40 or 60 ids were upgraded while clients wrote. All converged, with 63 of 1,263 items different from the model, and 7 items were hidden on a
device at its first read.

An archive with 160,000 transactions and 40,000 tasks first starts in 1.1 s and 95 MB with unique ids, and in 2.6 s and 118 MB with 2,000 ids
(one run each). Both separated two tasks whose move and edit were that whole log apart. A season's log was not measured.

### The differences from the model

`compare_upgrade.py` now counts a title as *ambiguous* if a client addressed it with the values, the kind or the board of another item, or if its id was created twice on one board. Such a client saw
a mixture, for example a task with a supply's counter, and concurrent creates are one item by design. That covers 35 to 45% of the items, so the rest is a weaker test. With 60 ids:

| written by | fleets | items | wrong before | wrong after | of those, not ambiguous |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 8 | 1,037 | 384 | 13 | 0 |
| 0.3.0, upgraded while clients wrote | 12 | 1,961 | | 69 | 1 |
| 0.3.0, 0.5.0 | 6 | 997 | 78 | 18 | 3 |

One of the four was a lost edit, and is fixed: it went to a deleted namesake whose values a repair had removed. Further fleets showed these causes:

| cause | outcome |
|---|---|
| A slot of 0.3.0 shows the greater incarnation, whatever the stamps of the creates. A create after a delete starts one, and so does a move to a board that its transaction vacates. | Fixed: the operation's incarnation ranks first (`edit_follows_greater_incarnation`). A delete has none, so it recognizes only those of a create or an exchange. |
| An edit or a delete by this release named the later arrival of a slot that 0.3.0 had merged, since such a slot has no mark. A chance failure of another case showed it. | Fixed: a slot with a second arrival names none (`edit_of_merged_slot_reaches_hidden_task`). The numbers below are without this fix. |
| One transaction moves A onto its namesake B, and sets a field of B. | No fix exists. Release 0.3.0 wrote the same bytes as for an edit of A before the move. |
| One transaction sets a field of A, and moves it onto a namesake with a greater incarnation. | No fix exists. Release 0.3.0 dropped the value before it wrote the entry. |

Runs with 0.5.0 differ for one seed, so both builds started on copies of one archive's directory, with 60 ids:

| written by | fleets | items | wrong without the fix | with it | not ambiguous, without | with it |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 24 | 3,088 | 62 | 57 | 8 | 4 |
| 0.3.0, 0.5.0 | 12 | 1,971 | 44 | 40 | 7 | 3 |

One ambiguous item became wrong. Of the last seven, four were read and have the second cause. In one fleet of 0.5.0, a move and an edit went to a deleted namesake without the fix, and not with it in 12 runs. Which rule corrects that was not traced.

*Hidden at the first read.* Six fleets that were upgraded while clients wrote had ten such items. Five had been deleted and were moved later, which the count ignores; in the two that were read, the delete is the task's latest key that the device has.
One was the loser of two concurrent creates on one board. Four were on provisional tablets, and three of those showed a namesake instead. That is `provisional_repair_hides_task`: the tablet's repair joins a slot in which two tasks have merged.
The next section has the fix.

## Repairs on provisional devices

A slot that two namesakes have passed has the keys of both, so a repair that follows them gives one task the other's values or board. The archive drops that repair, but every provisional device that applies it is wrong until snapshots arrive.

| when to withhold a repair | verdict |
|---|---|
| Always | Every conflict of a unique id would be pending. Not built. |
| The linked slots have different creates | It misses a namesake with the earlier create, whose other fields and later edits reach the task. Not sufficient. |
| One slot has a second arrival | It misses a namesake that arrives after the task has left. Not built. |
| **The creates differ, or the slots can have held more than one task** | Chosen. |

That count is the sum of the slots' task balances, plus one for each board outside of them that a key names, and one for a delete. A move between two of the slots cancels, also if it has lost.
So a device that stores all boards of a single task counts at most 1, and repairs as before. Keys lead only forward, so the count is repeated over all of the device's slots with that create. An archive [searches its boards](upgrade-audits.md) for them.

Minimum versions replace the withheld repair. Slots with one create had them already. The due slot of another create now gives them too, for its edits, for a delete and for a move to an unstored board, since each can be on either task.
Its create gives none, unless it was on that board: concurrent creates there are one task. Snapshots or translation end all of this, and the archive writes the repair.

The cost is a pending task where the repair would have been right. A task with a unique id that has left for an unstored board and returned looks like two tasks, so its next conflict is pending until snapshots arrive. How often that happens was not measured.

Sixteen variants of the case varied the order of creates, moves and deliveries, and the time of the upgrade. Two showed another cause: the task had its proven birth when the namesake's arrival and then its own departure came.
That departure changed only the namesake's slot, so the task was on both boards. Such a slot now takes the birth away, as one with a surplus departure does.

A slot that has merged two tasks still shows their mixture, as 0.3.0 did.

A late delete of 0.3.0 in that order removed the namesake instead of the task (`late_delete_hides_provisional_namesake`). No local rule is exact: only the delete's causal past tells which task its author saw, and that can lead through entries
on other boards.

| option | verdict |
|---|---|
| Merge the two slots, as for a departure | Not built. It hides the surviving task in both histories. |
| A minimum version in the slot with the birth | Not built. A move could copy it into an entry that no translation changes. |
| **Merge them, take the delete out, and list the id as pending** | Chosen. The log tells it from a delete of this release, which names its task. The pending task can have the deleted one's values. |

My first case had a translated move, so the rule for operations without a create already gave the right task. The new rule can list that id as pending too, since that choice is also a guess.

A late edit of 0.3.0 in that order showed on the namesake (`late_edit_shows_on_provisional_namesake`). No local rule is exact here either, so the delete's rule now covers it.

| when to merge the slots and list the id as pending | verdict |
|---|---|
| The provisional slot has a value that is later than its arrival | Not built. An edit can be earlier than a concurrent move, and a later value can replace it, so the log must decide. |
| The log has an edit without facts that the other task lacks | Written, and dropped before it ran. *Wrong guess: only earlier releases write no facts.* This one writes none on a merged slot, so a tablet's own edit would be pending once snapshots separate the tasks (`provisional_edit_shows_on_namesake`). |
| **A peer wrote that edit, and the provisional task has the earlier create** | Chosen. An edit of a merged slot goes to the later create, so it never meets this condition. |

Each change of such a slot costs one pass over the log, which was not measured. The exception for the device's own edits has no test. A task that was created once never meets the condition, and `audit/tasks.py` checks only such tasks.

If the provisional task has the later create, it still took the edit (`late_edit_shows_on_later_create`). That is right if the author saw both tasks, and wrong if it saw only the other. The two operations differ only in their causal past.
Withholding the id would be safe, but the operation also looks like a crew mate's edit of a merged slot in this release, which would then be pending until later snapshots come.
That was built, in the reverted commit "Withhold a provisional task with the later create after a peer's edit". The case and the other cases on namesakes passed.
`an_untranslated_edit_of_two_merged_tasks_shows_on_the_task_that_translation_chooses` failed, since both tasks were pending.
[The dot of an operation](../bugs/0.7/late-edit-shows-on-later-create.md) now tells the two apart.
By reasoning, a provisional task that has left the board before the edit arrives also takes it.

## What kept devices provisional

*Wrong guess: replacement snapshots do not cross a gateway.* They did. Replaying the directories of failed audits, and a trace of requests and installations, showed these causes:

| cause | fix |
|---|---|
| An untranslated repair was replayed on the snapshot. That merged the slots again and caused the next repair, in every round trip. | Such a snapshot waits for one that has the repair. |
| After the replay of an untranslated edit, a relay kept serving the same snapshot. | The request names a held cut without that entry, so the relay fetches a later one. |
| A relay knew a request to be direct by the hop count 0, but one for replacements starts at 10. A higher version hid it for good. | Both hop counts are direct. |
| A translation that a full disk had rolled back waited 600 s. | It also runs once the disk has room for a rewrite of the store. |
| On a full disk another event upgraded the store first, so the search for supplies that had merged with tasks was skipped. The archive served them without a mark. | The upgrade's own event sets the marks, also on kept snapshots. |
| Snapshots from an earlier meeting, or a resumed large item, left a group incomplete after a complete meeting. | The final check repeats while any board is provisional, and an outdated large item is sent anew. |
| A translated copy replaced an applied entry in the log. After a kill, the journal's replay showed one task twice. The audit's one such run fits this, but does not prove it. | That replacement writes a save point. |
| An archive with a damaged entry could neither translate nor write that entry off. | It lists the entry as missing. |

Refusing every snapshot that lacks any untranslated entry was rejected on paper: a crew that keeps editing would get none. My first fix awaited only the repairs and left the final check
to a counter. It failed 8 of 56 runs of `disk-full`, `damage` and two other campaigns, which led to the last three rows.

## Write-offs

An edit whose arrival is written off became an item of its own whenever any entry of an old release was lost, also with a unique id. `gateways-write-off` found that. An edit of this release is untranslated only if its task
has moved, so it now goes to the only task with its id.

Two cases remain. With several such tasks, or for an edit that 0.3.0 wrote, two histories can have the same surviving entries and different right answers, so no rule is exact. And an archive that had the move
has translated the edit before any write-off existed. One dot then has two contents (`late_reissue_splits_archives`).

| option | verdict |
|---|---|
| Each archive repairs all tasks of an id when a namesake's slot appears | Built. The archives then agreed, but showed the edit on both items. They still differed if the operation was a delete. Not kept. |
| Translate again when the reissue arrives | The original bytes are gone, and tablets hold the first translation and can refill an archive with it. Not built. |
| Hold the edit back until the reissue arrives | It may never arrive, and the write-off exists to end that wait. Not built. |
| The archive that had the move issues a notice with its translation | It leaves a fleet with one archive wrong, where the author reissues the move. Not built. |
| Keep the original bytes of each guess, and publish the second translation | A table is lost with its archive, and a field in the entry changes every codec model. A notice would hold whole tasks. Not built. |
| **Each device with a whole log attributes the translated operations again once a reissue is visible, and issues a `Redirection` where the birth differs** | Chosen. Logs keep their bytes, and boards, snapshots and transfers treat it like the redirection of a void item. |

Only an operation whose birth translation has chosen is attributed again. It has no facts, or it is an edit that still names its missing arrival. A user's later edit or move of the resulting item follows it. A delete follows only if
the create was lost too, since the user may otherwise have deleted one of two items. Of two notices for one operation, that with more reissued arrivals in the causal past counts. A reissued create or move of such a task costs one pass over
the log in each run, in steps. That was not measured.

Two attempts failed:

- I redirected an archive's substitute create, but not its repairs. In one of 15 scenarios the archive then never became idle, probably because a repair's values made an orphan whose next create was redirected again.
  Now an archive's entries on an item are redirected together, and only if no other operation stays on it.
- A move whose values fit no task of its source went to the only task that they fit. But a move of 0.3.0 also carries the values that its destination showed, so 24 fleets had 150 wrong items instead of 61. The rule now needs an empty destination.

### Verdicts

A second attribution did not join all translations (`write_off_splits_translations`). I varied the operation, the namesake's path and age, the release that wrote, and the loss of the create, on real nodes:

| the archive that had the move | scenarios | archives differed | after the fix |
|---|--:|--:|--:|
| is destroyed, and a relay has taken its translation to a third archive | 62 | 18 | 0 |
| reissues it, and a namesake has been on the destination | 38 | 5 | 0 |

In others the archives agreed on a wrong result, such as one edit on two tasks. No device can see the difference: its log has one translation, and neither the original nor the other one.

| option | verdict |
|---|---|
| Attribute again from the surviving entries, and ignore the logged birth | It converges, but on the guess, and translation has removed the incarnations and names that other operations need. Not built. |
| A notice that applies to any birth | Exclusion and the checks of snapshots need the birth that an operation leaves. Not built. |
| **Each archive publishes a verdict for its own translation, and redirects its copy to the greatest verdict** | Chosen. A verdict is a `Redirection` to the same birth, which boards ignore unless it overrides another. |

Only operations on shared ids that causally follow a write-off get a verdict, and only if a namesake has been on their board or their task has not. A verdict ranks by the late arrivals that its device knows,
and then by how little the surviving entries explain it: a task that never reached the board was probably selected with the lost move. A redirected move drops the values of the namesake, and a repair carries the task's own.

What failed:

- I asked the causal past whether a task had reached the board. A placeholder has no dependencies, so the namesake had not either, and the guess won the tie. The whole log now answers.
- A second attribution tied with the verdict of an archive that had only the user's later edit of the guessed item. It now ranks higher.
- *Wrong guess: only archives translate differently.* A tablet with a whole log made a third translation, and another rebuilt its board from the destroyed archive's. After a write-off, a tablet that knows of an archive now takes such boards from snapshots.

A fleet with a write-off and entries of 0.3.0 pays one pass over the log in each run of an archive, and two more if it has shared ids. All run in steps, and none was measured.
The rank is a heuristic: archives agree, but two equal ranks are decided by the birth.

### Two namesakes in one transaction

I expected only that archives would differ, since a verdict names an entry and a board. Real nodes showed a lost edit, also with one archive (`write_off_drops_edit_of_namesake`). The operation without an arrival went to the task that the
other operation named, and a slice keeps one operation for each key. The reissue's redirection then took that task's real edit away on the second archive.

- An operation is never on a task that another of its entry has on that board. Nor is it on the board's only task, if its author showed a suffix and the log lacks the arrival that it names.
  Without the suffix, that task can have left and returned by two lost moves.
- Of an entry's operations on one board, the verdicts are on the one that the log explains least. Giving the operations the greatest verdicts was rejected on paper: two guesses outrank the task that both logs agree on.
- An item of its own tied with the task that only the other archive could know, and won by its birth. It now ranks lower.

### Translations that only tablets have

A tablet replayed a destroyed archive's translation on the snapshots of its rebase, and passed it to a mate. They differed from the archive for good in 6 of 18 scenarios, also with a unique id (`tablet_keeps_translation_of_destroyed_archive`).

| option | verdict |
|---|---|
| Mark the board whenever a tablet applies a translated operation after a write-off | Not built. Each new edit of such a task looks the same. |
| Drop the entry if it contradicts a verdict, and replace the board | Not built. It misses a mate that has the result only from a snapshot. |
| **A tablet issues the greatest verdict again for the birth in its own log** | Chosen. All 18 agree. Archives now also publish a verdict for an item of its own, with the lowest rank. |

### Phantoms

An operation without an arrival could make an item of its own although its task survived, so one task was on two boards (`write_off_doubles_*_of_0_3`). In one case a move fitted no task, since it carried an edit that
had gone to such an item. In the other it fitted two, since the placeholder hid their creates from its causal past.

Loosening the fit would have left the edit on an item of its own, and a translation must not read later entries. So the second attribution has one more rule: **an item without a create is the task whose create stamp and values its move carries,** with all its operations.

Of 300 random fleets with a lost transaction of 0.3.0, one is still wrong: an edit went to a namesake that had left the board. The same entries survive if the lost move had brought that namesake back, so no rule is exact.

## Limits

- Two provisional tasks can show as one until snapshots arrive. No local rule is exact: two arrivals from unstored boards look the same for one task and for two.
- A gateway that applies an untranslated entry serves no replacement until it has met an archive again. So a crew that edits provisional tasks before each visit of a courier stays provisional. This is reasoned.
- A translation gets no redirection if every log has dropped it before its verdict arrives, or if only tablets have it and its entry has a like operation on a namesake. Both are reasoned.
- A late operation on a shared id costs an archive one pass over its log. An archive with damaged entries is provisional until they return or are written off.
- An accepted conflict of a task that 0.4 or 0.5 had given a birth is listed again. This too is reasoned.
