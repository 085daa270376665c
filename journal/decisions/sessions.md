# Sessions: pull in stages, push when small

> One request at a time, in stages. **Superseded** by session-streams.

## Problem

One protocol must serve a satellite pass (bytes and round trips count), a five-tablet Wi-Fi meeting (each tablet
has four sources of the same data), a live edit (one one-way trip), and an archive with 500 sessions on 8 cores.

## Decisions

**Sessions do not hold the replica.** They read an immutable view and hand back deliveries. Planning and encoding
therefore run in parallel, on the archive and in the simulator. The price is the race between a request and an
eviction; see coverage-and-steps.md.

**Pull, with one request outstanding.** Pushing everything from an inventory saves round trips on the low
classes, but a tablet in a mesh would download each entry from every neighbor. With pull, a device's fast
sessions take turns, and the second request already excludes what the first brought. The low classes pay one
round trip per response, so responses are large (1 MiB of entries on a slow link).

**The upload goes first, unasked.** The dictionary codec needs the archive to know the tablet's exact state, so the
tablet's entries must be there before the response is planned. Asking for them costs a round trip, which is 14 kB
of link time. Sending all unarchived entries unasked would repeat those that other crews have already uploaded.
Only the *unforwarded* ones go unasked: nobody else has them, so nothing is wasted.

Alternatives for a dictionary under concurrent edits, none built: a second "settled" copy of each board at the
archived cut (doubles the apply cost); references by hash prefix (about 4 more bits for each of 15,000 items);
hourly state checkpoints on the archive (an estimated 135 MB a day).

**A response is encoded ahead, up to 1 MiB.** A planned catch-up holds about 2.6 MB of entries, which is 1.3 GB for
500 sessions; the encoded frames are under 300 kB.

**Crew mates elect a leader** over their fast links instead of computing a union scope. The leader fetches its own
boards first and the mates' other boards second, so its own catch-up is not delayed. They now come in one
response (crew-download.md).

**The sender narrows neighborhood requests.** A wide scope can be vouched for only as far as its worst board, so a
tablet that got half of an incident's boards could serve none of them. It now answers with its best class of boards.
