# An attachment's file name was its field name

> Relays could read the file names on restricted boards, and each file took a column of its own.

**How it showed.** A relay without the grant had "patient 4711 burn left arm" in its store. `board show` printed 1.15 GB for 5,000 items with one photo each.

**Cause.** `attachment add` and the console named the field after the file and its hash. Field names are not encrypted, and each is a column.

**Fix.** A reference has an optional `name`, stored as `/NAME` after the size. The field is `attachment-PREFIX-N`, under a precondition that it is absent.
The node chooses N above each number that the item has had. Clients first chose the lowest free one, and so reused that of a removed field: another device's concurrent removal of the earlier file then removed the later one.

| field name | concurrent writers | columns |
|---|---|---|
| `attachment-N` | Two devices overwrite each other | The most files of an item |
| With digits of the hash, or random ones | Safe | One for each file |
| With the device's index | A restored device overwrites its earlier file | Devices times files of an item |
| With 32 bits of the lineage | A snapshot that is restored with a reboot keeps the lineage, and overwrites its earlier file | The same |
| **With 32 bits of the lineage's verified period** | Safe | The same for each boot in which a device attaches a file |

**Left.** A board to which many devices attach still has a column for each, and for each of their boots.
Elements of a list end that: replace `choose_attachment_field`, `commands/attachment_field.rs` and `chooseField` by `append`. Fields of 0.7.0 keep their names, in the log for good.
A flag such as `prefetch` fits between the size and the `/`.

**Tests.** `safety/attachment_name_leaks_from_restricted_board`, `safety/concurrent_attachments_replace_each_other`, `safety/restored_snapshot_reuses_attachment_field`, `progress/attachments_make_board_table_quadratic`,
`answers/each_attachment_adds_export_column`, and `restricted-boards.test.js`.
