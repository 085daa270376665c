# The command line, import and export

> The allocator, repeated imports and reading CSV.

All timings are single runs of a release build on a shared 32-core machine with a load average of 50 to 210, unless stated. The large input
is the reference scenario's initial boards: 2 million items on 20,000 boards, 116 MB as CSV.

## Allocator

A fleet run starts 4,000 nodes, so memory per idle node matters more than a little CPU. mimalloc 2.0.9 was preloaded into the same binary,
alternating with the system allocator, three runs each, on an import of 300,000 items.

| | glibc | mimalloc |
|---|---|---|
| Private memory of a node with the sample boards | 1.90 to 1.95 MB | 3.31 to 3.40 MB |
| The node's CPU time for the import | 2.61 to 2.88 s | 2.29 to 2.51 s |

14% less CPU in bulk writes would cost 5.8 GB over 4,000 nodes. The system allocator stays.

## Repeating an import

Options considered: a `request_id` per batch, a progress file, and comparing the file with the device's boards. The first two break when a
row is corrected between runs, because batches shift, and creating a board has no `request_id`. Comparing needs no state. It costs a read of
every active board, since a task may have moved: 1 s for a small file on a full archive. Its limit is that it creates a deleted item anew.

Rows are held as JSON text between validation and writing, and grouped by board so that a shuffled file costs no more transactions than a
sorted one. The large import takes 21 to 24 s and 614 MB, of which 9 to 11 s is reading and validating on one thread.

## Reading CSV

- **The `csv` crate** was rejected without a trial: it has no option to skip a space before a quote, and it reads an unclosed quote to the
  end of the file without an error. A pass that guards against both is as long as the record splitter that replaces it.
- **Types per cell** would make `0412` text and `1207` a number in one column. Types are inferred per column, in a first pass.
- **One `n/a` in a number column** could turn the column into text, or stop the import. It is kept as text with a warning instead.
- **Always stripping a leading apostrophe** would alter `'tis`. It is stripped only where an export would have added it. 300,000 random
  tables of awkward names and values round-tripped exactly; a smaller version of that test runs against real nodes.
- Rewriting the samples in 116 other ways found full-width digits read as text, a row of totals refused, and CR line ends, `null` and
  `859.0` refused in JSON Lines. Reading the number grammar again found `192.168.100.200` accepted as a number with thousands points.

## Large inputs

| Change | Before | After |
|---|---|---|
| Export parses one board at a time from the unparsed response: memory | 2,304 MB | 235 MB |
| The same: time for CSV, and for JSON Lines | 13.4 s, 9.2 s | 8.2 s, 4.0 s |
| `move` on an archive finds an item's board with one request instead of one per board | 1.44 s | 0.24 s |
