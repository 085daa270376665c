# The first fallback repeated downloads

**Found by** an independent model tester of the [fallback](../../decisions/fallback.md), before the release.

| how it showed | cause | fix | test |
|---|---|---|---|
| Six tablets that joined one board behind a healthy gateway took 63 windows and 6.2 MB, against 10 and 1.0 MB. | They saw no progress while the gateway downloaded the board, and each got a bundle. | A relay with ample room takes no bundle with snapshots over an uplink until the request has timed out. | `crew_join_downloads_bundle_per_tablet` |
| An archive answered nobody for four days. | It stated no request unasked, so no closing reached it, and finished bundles filled its 64 MiB. | A source states the requests of its bundles. An archive keeps the latest 128 requests. | `closed_requests_fill_archive`, which the first fix alone also passes, and `a_source_learns_of_a_closing_and_sends_no_further_part` |
| A stale tablet that created a board each day never finished its bundle. | Each new board began a new attempt. | The attempt continues. A bundle that lacks a board does not exclude its source. | `new_boards_postpone_fallback`, which also needed [a second fix](new-boards-postpone-fallback.md) |
| A stale tablet imported 46 useless bundles from 17 holders of a joining board. | A source answered with that board alone, and only 16 sources are excluded. | A stale tablet gets snapshots only with its active boards. | `stale_joiner_skips_partial_sources` |

**Cost.** A tablet that the prefetching of an ample relay's uplink cannot serve waits 4 days longer, or 12 behind a gateway. After an outage that long, each tablet of a crew still gets its own bundle,
as it can on local links. Each session of a source has about 50 bytes for each unacknowledged bundle.

**Open,** from the same tester. A chain of five entries by five authors, each above a relay's budget, takes five bundles and 30 round trips, since a source sends only the named ranges. No code was tried.
