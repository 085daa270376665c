# Which requests share a transfer

> Crew mates share a transfer although their uploads are long or already archived, and from 64 waiting requests on.

## Problem

With 2,000 `uneven` tablets of 800 crews, two archives sent 3,416 transfers, of which 1,403 were shared. Their planners were the bottleneck, at 2,380 s of CPU.
Everything before the encoding is about a third of that, so no cache of it can gain more than a factor of 1.5. A shared transfer also saves the encoding.

| a request could not share, because | now |
|---|---|
| Its upload exceeded the 16 KiB that precede the request. The median upload had 16.8 kB. | It joins, and the group waits up to 20 s after its first upload. |
| Its own upload was archived, so its base differed from those of its mates. That is every request to a second archive. | Bases may differ in each member's own entries, which it never evicts and so can subtract. |
| The view that one member chose could precede the upload of another. | The group keeps the latest view that any member needs. |

A wait of one second was the sign of a scarce CPU. It counted from the request, so with long uploads it would also hold on an idle archive. It now counts from the end of the upload.
The longest responses get a planner at once however long the queue is, so 64 waiting requests are a second sign.

**Not measured** at full size by itself. Mates that all reach one archive need 800 encodings for 2,000 tablets. The cost is the longer shared transfer for more tablets, and up to 20 s behind a mate's stalled upload.

**The wrong guess** was that long uploads had prevented nearly all sharing. The run with four shared transfers had been prepared wrongly.

## Not built

| option | estimate |
|---|---|
| One encoding of an incident's busy boards, beside each crew's rest | By the generator's parameters, those boards have about two thirds of all entries sent. But a crew holds 90% of them, no board is common to all and so none has a dictionary, and moves lose their references. The longest responses, which set the p99, would grow by an estimated quarter. |
| A cache of each busy board's difference, with only the changed slots coalesced again | 6% of an archive's time, for about 100 MB |
