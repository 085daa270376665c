# Coverage records instead of gaps, and steps that resume

> Record what is covered instead of gaps, so that a step resumes from any peer.

## Problem

The starting design records *gaps* (what may be missing) and applies a step's slices, cut and gap in one
commit. Three requirements pull against that unit:

- A step must resume inside itself, from any peer.
- A cut of 4,000 writers costs 2.3 to 3.8 kB, so steps must be few: five cuts were 11.8 kB on tablet-00800,
  4.7% of Yrs's bytes, against 3.8 kB for one.
- The same logic is needed three times: the receiver's own advance, a sender's vouching, and shrinking a gap.

## Options

| option | verdict |
|---|---|
| Small steps, each with its cut | Reasoned, then confirmed by the figures above: the cuts alone would use up the margin to 0.5x Yrs. |
| Steps that advance only the delivered dots, with the closed cut sent last | Not built. The visible vector is then not closed, so every join and every vouching needs a second "horizon" cut. |
| An archive's log position as the cut | Not built. A position is one number, but a tablet must still decide whether a dependency's dot is inside it, and two archives or a restored one break the naming. |
| **Separate data from knowledge** | Built. |

Entries are stored as they arrive. They come in stamp order, so a delivered dot covers all earlier dots of its
writer on the scope: that is a coverage record, at no cost on the wire. A step is only a closed cut. The
visible cut joins any known cut that is covered on the active boards. So:

- Resumption is the request's `have` set. It needs no token and works with any peer.
- Shrinking a gap is the same request, and cannot change the visible cut by construction.
- "The base is visible and `omitted` names no active board" is one subset test, against `find_joinable_dots`, which the
  sender uses too.

Positive records replace gaps because forgetting one is safe, while forgetting a gap is not.

The design streams entries "in the order in which the sender applied them". Stamp order is also causal, needs
no order index in the store, and lets a step end at any entry.

## What the model test found

| seeds | failure | fix |
|---|---|---|
| 382 of the first 3,000 (safety) | A request told the peer to skip entries that the receiver held. The receiver evicted them before the response arrived, and then recorded them as covered. A third device later showed a transaction without its causal past. | A coverage delivery carries the store's removal count at the request. If it has changed, every dot removed in this run is left out. |
| 13, 19 (liveness) | An archive's own entry counted as archived once a tablet stored it, as the design says. That tablet was then free to evict it, and a restore of the archive destroyed the last copy. | The first holder *adopts* the entry and never evicts it. |
| 854, 1730 (liveness) | A joiner staged a snapshot whose holder was then restored from a backup. Its heads could never become visible, and a complete staged snapshot was never asked for again. | A snapshot that is still blocked after the `Required` and `Gaps` stages is fetched again, once per session. |

My first guess for seed 382 was wrong: I suspected a dependency with a later stamp than its dependent, through a
forwarded head summary. That defect was real too (the summary's stamp did not cover the receiver's own
dependencies) and is fixed, but the seed still failed.

A directed test found that a relay with a limit of 16 known cuts kept only the last 16 of 150 steps, so it served
a 50,000-entry backlog as one huge first step and no 10-second window showed anything. Cuts are now thinned evenly,
small fleets keep up to 128, and steps double in length.

## Left

`held_back_count` does not count a step that is still downloading (up to about 20,000 entries); status reports
those as `partial_step_count`. In the starting design such a step is not yet received either.

Some tablets of a 4,000-tablet fleet used 15 times the CPU of the others. `join_known_cuts` built three sets for each known
cut, `advance` recomputed the coverage on every call while a cut was blocked, and `partition` united up to 32 records for
each combination of scopes. Now the joinable dots are built once, a blocked cut is remembered by one missing dot, and classes
merge after each record. The three were not measured apart; the run on 102 machines, which had stalled, then finished.
Records still overlap, so a tablet can reach the limit of 32 and forget coverage. Disjoint classes would avoid that.
