# Sync through a file

> A bundle is one frozen view of its source, and delivers only what a session with that view could. So it is safe on any device at any time, for 2.4 to 2.6 times a local meeting's bytes until current.

## Problem

A crew without any link exchanges files by USB stick or mail. A file has no handshake: its writer knows nothing of its reader, and it can arrive late, twice, in part or on the wrong
device. It must keep the promises of a meeting, above all that no snapshot's heads hide an edit. [How bundles work](../../docs/internals/bundles.md) has the design, and
[results](feature-timings.md#bundles) the figures.

## Options

The options in bold are built. A verdict without a number or a test is by reasoning.

| question | option | verdict |
|---|---|---|
| The content | A recorded session | It is valid only for the base, the dictionary and the requests of one reader. |
| | A state transfer from the reader's stated cut | The smallest, but it fits one state of one device. |
| | **Whole unarchived entries, and snapshots** | Any reader can use it. Two replies took 6.5 and 5.6 MB, where local meetings took 2.6 and 2.3 MB until current. |
| Which boards a reply has | Those that the device last reported | The report is old exactly when the device has had no link. |
| | **Those that the imported file names, with `--reply`** | It needs no state. A file of all 20,000 boards takes 188 MB. |
| A snapshot that does not fit the reader | Mark the device stale and stage it, as a session does | A session then fetches the rest. A file cannot, so the device would stay stale, and the snapshot would displace a usable one. |
| | **Try it from an undo point, and keep it only if a rebase or a join results** | A file that does not fit changes no board. |
| The reader's own entries in a file | Deliver them as recovered | Failed the model test, see below. |
| | **Deliver them as a peer's** | Passes. |
| Entries that a restored device has lost | A third field of the reply's options | Only a reply would have them, but a camp's next file is no reply, and a gateway would not pass the need on. |
| | The importer infers all that an archive lacks | An old file would make relays carry all entries since. |
| | **Refill requests in the header, which the importer records** | Relays already spread and answer those. Only a tablet's own entries are inferred, so that its first reply has them. |
| An active board that a gateway's reply lacks | Refuse the reply | Every visitor during the trip made it useless. |
| | **Leave the board, and ask for it in the next file** | The visitor waits for one more round trip. |
| The HTTP API | A path on the node's disk | It would let every API client read and write the node's files, and would not work from a browser. |
| | **The file as the body** | The command line, the bindings and the console share it. |
| Encryption | The `age` format | A second cryptographic stack beside `ring`. |
| | **Argon2id and `ring`'s ChaCha20-Poly1305, in chunks with a CRC-32** | One new crate. The checksum lets the error name the cause. The key costs about 0.3 s and 64 MiB. |

## What failed

- **Own entries as recovered ones.** It seemed the obvious use of a restored device's old file. In 6 of about 230 seeds of the model test an archive then refused all writes because it
  missed its own past, and one more seed with write-offs showed a commit detached from it.
- **A fresh archive's file did not complete a join** if a head of the board was unarchived, and a closed board was reported as not applied. Tests on real nodes found both.
  The model test had passed, since it checks that a file does no harm, and not that it helps.
- **"An import is no contact"** stopped a gateway that gets only files from joining its tablets' boards after seven days. A gateway now counts an archive's file as a meeting.

## Checks

The model test applies any earlier bundle to any device. Its plain variant and that with write-offs passed 2,300 seeds each. The variant that combines all actions at first failed seeds 1375
and 1985, in the check of listed moves after write-offs. Seed 1375 shrank to a trace without a bundle. At `a7eb9e8c` that variant passes all 2,300, with no change to bundles for those seeds.

## Open

- The body is held in memory, up to 512 MiB.
- An alert does not age while it is in a file.
