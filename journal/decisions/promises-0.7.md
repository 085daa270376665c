# Promises of the features that are new in 0.7.0

> The manual's promises for attachments, restricted boards, assignments, generated ids, backups, bundles and enrollment, with the ids that the cases use.

Two independent model testers listed them from the manual at `3e5e16ba`, and then tested that build. They found 29 bugs, of which each has a file in `bugs/0.7` or a line in the known issues.
They did not check AT11, AS6, AS8, AS9, GI1, GI4, OB5 and OG7, power losses, the console or the bindings, and checked many others only in part.

## AT: Attachments (docs/reference/attachments.md)

| id | promise | source |
|---|---|---|
| AT1 | A field holds a reference `{"blob":HASH,"size":N}` to a file of up to 100 MiB, which merges and moves like any value. | introduction |
| AT2 | `POST /v1/blobs` returns the SHA-256 after the disk sync, and can be repeated; the attachment survives a kill or a power loss. | introduction, #faults |
| AT3 | `GET` returns only verified bytes, or 202; the request then stays until they arrive, also after a restart (the latest 1,024). `status` requests nothing. | introduction, #budget |
| AT4 | `DELETE` ends the request and removes the copy; on an archive, and on the author until an archive has it, only with `force`. | introduction |
| AT5 | `saved` means that no other holder is known, `forwarded` that another device has it, `archived` that it is here and on an archive; status counts them. | introduction |
| AT6 | A query can compare with a reference, a search skips references, and CSV has them in a column `NAME:blob`. | introduction |
| AT7 | Every added attachment travels: an unarchived one to every archive, every relay on a local link and a nearer relay on an uplink; an archived one to other archives. | #delivery |
| AT8 | A requested one reaches the requester from any peer that has it; up to three relays in a row carry the request for two days, and bring it back. | #delivery |
| AT9 | A meeting is complete only when its attachments have arrived; boards are current first; a cut meeting continues at the same byte with any peer. | #delivery |
| AT10 | Eviction follows the stated order; the author keeps an attachment until an archive has it; an archive evicts no complete one; without room `POST` fails with `storage_full`. | #budget |
| AT11 | Only a holder of the reference can read an attachment. | #encryption |
| AT12 | A damaged or missing file is never served, is fetched again if needed, and is repaired by adding the same file. A full disk still uploads. | #faults |
| AT13 | A restored archive asks tablets for each missing attachment that anybody requests, and gets it from one that still has a copy. | #faults |

## RB: Restricted boards (docs/guide/restricted-boards.md)

| id | promise | source |
|---|---|---|
| RB1 | Only devices with the grant can read, write or join; names, values and alerts are encrypted before they are stored. | introduction |
| RB2 | With the grant, every other call works as on any board. A board's group never changes. | introduction |
| RB3 | Without it, a read, write, join or alert that names the board is 403 `board_forbidden`; the list has it as `absent` without a name; reads, queries, conflicts, history, alerts and exports of all boards omit it. | #without-the-grant |
| RB4 | A grant opens the whole history. After a withdrawal the members write with a new key, and earlier edits are still delivered and shown. `revoke` also withdraws. | #grants-and-withdrawals |
| RB5 | The withdrawn device hides the boards, its change stream lists them as removed, and it syncs them until it leaves them by id. | #grants-and-withdrawals |
| RB6 | `import --access-group` creates restricted boards. | #what-stays-visible |
| RB7 | A move or an alert needs one group; names and alerts have up to 700 bytes, a text 196,000; limits count a value at 4/3 plus up to 75 bytes. | #limits |
| RB8 | A retry after a restore is recognized under any epoch. | docs/internals/restricted-boards.md#keys |

## AS: Assignments (docs/guide/assignments.md)

| id | promise | source |
|---|---|---|
| AS1 | A change is a transaction on the crew's board, also offline and with a `request_id`; `holders` and `history device` report it. | #changing-an-assignment |
| AS2 | Of concurrent changes the later wins for each board; `set` writes only its differences. | #changing-an-assignment |
| AS3 | A follower joins an added board; its own `sync` runs a second session for it, and a live session downloads it. | #following |
| AS4 | It leaves a removed board unless another followed assignment has it; its edits there spread, and it lists the alerts for 48 more hours. Boards that were never assigned stay. | #following |
| AS5 | It leaves a closed assigned board, joins it again once it hears of a reopening, and shows a restricted one once it has the grant. | #following |
| AS6 | A client's leave of the crew's board or an assigned one is refused. `unfollow` keeps the boards, and `--leave` leaves them. | #following |
| AS7 | If the crew's board is closed, the tablet leaves it, ends following and keeps the others. | #following |
| AS8 | With a damaged `followed-assignments`, the tablet keeps its boards, follows nothing and lists the `error`. | #following |
| AS9 | An assignment has at most 4,096 boards, a tablet follows at most 64, and an archive none. | #following |

## GI: Generated ids (docs/reference/items.md#generated-ids)

| id | promise | source |
|---|---|---|
| GI1 | `POST /v1/item-ids` returns 1 to 10,000 ids and writes nothing. They start with the Unix time, so new items sort last. | #generated-ids, docs/reference/api.md#endpoints |
| GI2 | No two devices generate one id, and one run never repeats one. | #generated-ids |
| GI3 | Two runs of a device can repeat an id only if their clocks show the same second, with a probability of about 1 in 10,000 for each id. | #generated-ids |
| GI4 | With `skip_generated_ids`, such an id matches only a search that equals it. | docs/reference/api.md#finding-items |

## OB: Backup and restore

| id | promise | source |
|---|---|---|
| OB1 | `backup` writes a data directory with everything that the node had acknowledged. The node may be running or stopped, and keeps running. | guide/deployment.md#backup-and-restore, reference/cli.md |
| OB2 | It verifies each checksum of the store. If the store is damaged or the output's disk is full, it fails and leaves the output directory empty. The node repairs damage when it next reads that data. | guide/deployment.md#backup-and-restore |
| OB3 | An output directory that is not empty, or is inside the data directory, is refused. | The same |
| OB4 | The output of a killed command lacks `identity.pem`, so no node starts on it. | The same |
| OB5 | It fails while the node rebuilds its store, or has started on a full disk. It works once the rebuild has ended or the node is stopped. | The same |
| OB6 | While the database is copied, the node's write-ahead log only grows. Reads and writes stay available. | The same; reference/guarantees.md#promises |
| OB7 | A restored device shows the backup's state, catches up, gets back its own later transactions, and writes under a new writer id. Only one commit of a repeated request counts. | guide/deployment.md#backup-and-restore |
| OB8 | The HTTP API has no call for a backup, or for the device's key. Files have mode 0600, and directories 0700. | The same; internals/storage.md#files |
| OB9 | Restoring a backup undoes an upgrade to a new store format. | guide/upgrading.md |
| OB10 | A backup of an archive protects its attachments. A restored archive asks tablets for each missing one that anybody requests. | reference/attachments.md#faults |

## OF: Sync through a file

| id | promise | source |
|---|---|---|
| OF1 | A bundle stands in for a meeting: Saved, Atomic, Causal, Convergent and Joins hold. An import is safe on any device, at any time and any number of times. | guide/bundles.md, internals/bundles.md#the-body |
| OF2 | A file always has the transactions of any author that no archive is known to have, the alerts, acknowledgements, revocations, write-offs, names of boards, and which transactions are archived. | guide/bundles.md#what-a-file-has |
| OF3 | It has the attachments that no archive is known to have, unless `--skip-attachments`. A reply also has those that the other device requests. | The same |
| OF4 | An edit stays `saved` until a reply or a meeting says more, so each export repeats it. | The same |
| OF5 | `--reply` selects the boards of the file's writer, and those that its crew mates are joining. That state makes a tablet current however far behind it is, and completes its joins. Its own edits stay. | The same |
| OF6 | After the reply, the gateway or tablet brings the tablets whose boards it stores up to date in ordinary meetings. Any other tablet can import a file that has its boards. | guide/bundles.md |
| OF7 | A file that lacks an active board changes no board, and the error names that board. Its transactions and alerts are stored. | guide/bundles.md#faults |
| OF8 | A file that was imported before, or is older than the device's data, succeeds with nothing new. No board goes back. | The same |
| OF9 | If it lacks later changes that the device has only as state, the error names the boards that were not applied. A file that does not fit leaves no device stale, and displaces no staged snapshot. | The same; internals/bundles.md#the-body |
| OF10 | A truncated, damaged, altered or foreign file, or one of a device that is revoked here, gives `invalid_bundle`, and another passphrase `wrong_passphrase`. Nothing is stored. | guide/bundles.md#faults |
| OF11 | An import that a kill or a full disk interrupts can be repeated. The report follows the disk sync. | The same; guide/bundles.md#in-programs |
| OF12 | An export needs no space in the data directory, writes its file atomically, and replaces only another bundle. | guide/bundles.md#faults |
| OF13 | With a passphrase, only the fleet's fingerprint and the length are readable. It also encrypts a reply. | guide/bundles.md#encryption |
| OF14 | The report's counts, `is_redundant`, `unapplied_boards` and `missing_boards` say what the device has gained and what it has not. | guide/bundles.md#in-programs |
| OF15 | An import changes neither `contacts` nor `holders`. A gateway counts an archive's file as a meeting, and keeps joining its tablets' boards. | guide/bundles.md#limits |
| OF16 | A revoked device cannot export (`device_revoked`). A bundle has at most 512 MiB of transactions and boards. | reference/api.md#errors, guide/bundles.md#limits |
| OF17 | Entries on the importer's boards, and their causal past, are outside its relay budget. | internals/bundles.md#the-body |

## OE: Enrollment

| id | promise | source |
|---|---|---|
| OE1 | `enroll --names` makes one data directory for each line, ignoring blank lines and white space. If a name repeats, is invalid or has a directory that is not empty, nothing is enrolled. | guide/enrollment.md#many-tablets |
| OE2 | After an interruption, the directories with an `identity.pem` are complete. | The same |
| OE3 | A request and an approval are one line with a checksum and no secret. `request` and `approve` can be repeated, and a repeated request keeps its index. | guide/enrollment.md#a-key-that-stays-on-its-device |
| OE4 | With `--like`, the new tablet joins the boards that the named device last reported to a gateway, a crew mate or an archive. They arrive at its first meeting. `GET /v1/devices/DEVICE/boards` returns the same list. | The same |
| OE5 | A delegate owns `--count` indexes, at most 65,536. Every device accepts its tablets at once, and refuses any other index and any archive from it. It cannot revoke, write off or delegate. | guide/enrollment.md#delegates |
| OE6 | Headquarters can list the delegates, and revoke one tablet by its number, or a delegate with every tablet that it has enrolled. | The same |
| OE7 | No enrollment needs a network. | guide/enrollment.md |

## OG: Grants and revocation

| id | promise | source |
|---|---|---|
| OG1 | `grant` and `withdraw` work through any running node, and spread first in every meeting. After an error, repeating the command completes it. | guide/restricted-boards.md#grants-and-withdrawals |
| OG2 | A grant opens the boards' whole history. | The same |
| OG3 | A withdrawal gives the other members a new key. Each writes with it once the withdrawal has reached it, and the withdrawn device cannot decrypt those values. That device hides the boards. Earlier edits are still delivered and shown. | The same |
| OG4 | `revoke` also withdraws the device from its groups. | The same |
| OG5 | After `enrollment certificate` and `register`, a device of a delegate or of an earlier release can get a grant. | The same |
| OG6 | A member lacks the latest key only if two rotations were issued from an outdated fleet directory through an outdated node, and repeating `grant` restores it. An epoch is reused only if both are outdated. | guide/restricted-boards.md#limits, internals/restricted-boards.md#statements |
| OG7 | The store and the backups of a device with the grant are encrypted too. | guide/restricted-boards.md#what-stays-visible |

## OM: Metrics

| id | promise | source |
|---|---|---|
| OM1 | `/metrics` has the status in the Prometheus text format, and each name starts with `ridgesync_`. | reference/api.md#endpoints |
| OM2 | An archive's `ridgesync_known_devices` counts the listed devices that are not revoked, and `ridgesync_stale_devices` those whose last contact is older than each of five ages. | guide/fleet-status.md#stale-devices |
| OM3 | `ridgesync_outdated_devices` counts those that store boards, and whose last reported `current_as_of_s` is older than that. | The same |
