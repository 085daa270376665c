# Chance failures of the upgrade audits

> Why audits from 0.3.0 failed now and then, and the harder campaigns that found the next causes.

## Problem

CI refused a commit because `disk-full` from 0.3.0 failed once: an archive listed a task as pending. One of the next three runs failed too, with two copies on that archive.
Each run is a new random history, so passing runs had proved little. Two earlier failures had no explanation either.

## Causes

| symptom | cause | fix | case |
|---|---|---|---|
| An archive lists a task as pending, or twice | It was upgraded on a full disk, so it stayed provisional. Its index has no forwarding records, so the source of concurrent moves was missing from the [count of possible tasks](translated-births.md#repairs-on-provisional-devices). One task counted as two, and its repair was withheld. | The count searches all boards. | `full_archive_lists_upgraded_task_as_pending` |
| A tablet needs snapshots after a complete meeting | An earlier meeting had ended inside a large item. Every response of the next session resumed that item at its old cut, whose later history was gone. No upgrade is needed. | A session resumes it once. | `resumed_large_item_keeps_tablet_stale` |
| A tablet with every board lists a task as pending | The checker. A translated task expires like any other, and a move that beats its delete waits for the archive. Only tasks with a birth from their create had that excuse. | One rule for all tasks. | `test_history.py` |
| An archive lists a task as pending after a delete | A damaged entry kept it provisional, and it restored no expired value into a provisional slot. | It does if the id has one create. The checker accepts such a task on a damaged archive, whose log can lack the value. | `damaged_archive_restores_no_upgraded_value` |
| A tablet lacks a repair after a complete meeting | The archive can plan its response before it shows the upload. The tablet counted that upload as answered if it had sent all of it, and skipped the final check. The case shows this; the audit's one such run fits it, but does not prove it. | On a local link, an upload always causes one check. | `late_upload_skips_final_check` |
| A tablet shows its edit on a namesake | A provisional device chose the last arrival, and translation the later create. | Both choose the later create. | `provisional_edit_shows_on_namesake` |
| A tablet behind a relay stays provisional | A restart of either forgot that the carried snapshot was too old. | Both facts are journaled. | `restart_keeps_provisional_board` |

The last two came from a review and from running the regression cases with a restart after each meeting.

## Options

| problem | option | verdict |
|---|---|---|
| The count | Index every forwarding record on an archive | Every archive would pay memory for a state that only a full or damaged disk causes. Not built. |
| | An archive withholds no repair | Two namesakes would merge there again. Not built. |
| | **Search all boards when the linked slots count more than one task** | Chosen. It costs one lookup per board and conflict, only on a provisional archive. That was not measured. |
| The large item | Resume it only at the start of a resumed board | A tablet that has newer parts before it drops the item, and resumes at the same id again. Not built. |
| | Refuse it if the sender's history no longer reaches its cut | It misses aged history that the sender leaves to snapshots. Not built. |
| | **Once in each session** | Chosen. A cancelled response loses the resumption of an item that has changed since. |

## What found them

- *Wrong guess: the tablet that needed snapshots was already fixed, since its directory healed in one meeting of a later build.* It healed in one meeting of the failing build too, because the failed meeting had used up the partial frame.
  The audit's backup of that tablet from just before reproduced the failure, and a trace of the staged pieces showed the old cut. An earlier fix had covered only the replacements of provisional boards.
- The item model had no archive that cannot translate, and delivered only original entries. It now has such an archive, translated entries, and joins from translated and provisional snapshots. The old count fails it.
- The audit's tablets rarely store every board, and only then must no task be pending. A variant gave two tablets all boards, had 2, 4 or 12 tasks per board, filled the victims' disks before their upgrade, met archives
  less often, and checked single meetings between bursts of load. It showed the checker's error in 2 of its first 23 runs.
- *Wrong guess: an expired value always leaves `waiting_for` empty, so the checker can require that.* One more run failed. In the model, 3 of 22,000 executions with ordinary tasks name the board on which the value has expired. The manual now says so.
- *Wrong guess: a provisional archive with an expired value is too rare to matter.* The model showed it in 4 of 1,100 executions, and 160 audits did not. With six times the deletes, 3 of about 15 runs of `damage` failed.

## The long transfer

The slow campaign `coalescing` from 0.3.0 failed on seed 40, since one state transfer showed nothing for over 25 windows of 30 kB. It resumed in each window. The latest texts of that history have 0.36 MB. A copy on each board that
their tasks passed afterwards gives 1.35 MB, and the archive's boards had 1.52 MB. A move of 0.3.0 leaves the values on its source, and translation keeps them. So the boards are large, and the transfer is not slow.
Removing those values would change what a late operation of 0.3.0 meets. It was not tried, and that seed can still fail.

## An open join after four round trips

`gateways` from 0.4.0 (seed 1) failed once at a load of 175, and then passed 24 times. Copies of its directories finished in one more round trip, so continuing them showed nothing.
Opening each device's database at every second commit of its write-ahead log gave the states of the last two round trips:

| round trip | the tablet | cause |
|--:|---|---|
| 2 | Is current. The relays have not fetched the board that it joins. | [Its request omitted that board](../bugs/0.7/outdated-join-snapshot-is-not-requested.md), of which it had a useless snapshot. |
| 3 | Is stale again. The relay has the board, and drops it on the tablet's new request. | The same, after [the relay had evicted all its history](../bugs/0.7/full-relay-evicts-latest-history.md). The eviction's cuts are inferred from the relay's stored list. |
| 4 | Is current, and asks for the board. | |

The load only made the round trips longer, so the clients wrote more during each. *Wrong guess: the courier's full budget kept the board out.* All boards together took under 200 kB.

A variant gave every relay 600 kB, kept the first camp offline for nine days, and paused 0.4 s before each meeting of the check on day 11. Its traces showed both causes again, and
[a third](../bugs/0.7/archive-without-budget-takes-no-relayed-edit.md), which stalled one run for all ten round trips that it allowed.

| build | 1 round trip | 2 | 3 | more |
|---|--:|--:|--:|--:|
| Before | 19 | 17 | 3 | 0 |
| With the first two fixes | 53 | 48 | 5 | 1, from the third cause |

The first fix was then undone, so that cause remains. These runs are too few to show a change in a failure that rare. The audit's limit of four is unchanged. The guarantees give it only as the usual bound, so another cause can still exceed it.

## Limits

- By reasoning, a meeting on an uplink can still skip its final check after a late upload. Two metered variants of the case did not show it. A forced check would cost each such meeting a round trip and the archive a plan.
- Not traced: in one of about 14 runs of `gateways` from 0.3.0 with 2, 4 or 12 tasks per board (seed 503), a provisional crew behind the courier still had open joins after the four allowed round trips. Its boards had been replaced several
  times while its clients wrote. Copies of its directories finished in one more round trip, without writes. That fits [the causes above](#an-open-join-after-four-round-trips), but does not prove them.
- A provisional archive restores no expired value of an id with several creates, or of a task that 0.4 or 0.5 has given a birth. Such a task is pending until translation.
- An untranslated edit does not tell a provisional device which of two namesakes its author saw. If the author saw only the one with the earlier create, and the other had arrived before the edit, the edit shows on the other until snapshots arrive.
