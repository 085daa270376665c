# Open: some chains of meetings deliver nothing

**Found by** a model reviewer of the promises: the brief promises delivery along any chain of meetings, and the conditions exclude some. No change was built. These are the arguments.

| exclusion | effect | why it stays |
|---|---|---|
| Link class | A relay's uplink omits the archived entries of boards that it has not heard of, which costs a round trip. | The relay cannot know whom it will meet, so it would have to download the whole fleet's history by satellite. The brief also scopes delivery to overlaps. `--courier` chooses the other side. |
| Budget | A relay refuses what does not fit. | No finite disk carries every chain. The default holds any transaction. |
| Backlog | A relay refuses more than 3,000 archived entries on its own boards that it could not show. | The brief also bounds hold-back queues. Archives keep those entries, and the tablet behind the relay asks for snapshots. |

No fix of the first keeps R13. Take two histories that are equal until the relay's uplink meeting ends. In one it then meets the tablet, and in the other it never does. It downloads the same bytes in both.
B2 requires the tablet's edit among them in the first, and R13 forbids it in the second. The tablet can have any board, so only the whole fleet's history would do.

**Test.** `uplink_omits_unknown_board`, an expected failure. The hop limit [is fixed](bug-join-beyond-hop-limit.md).
