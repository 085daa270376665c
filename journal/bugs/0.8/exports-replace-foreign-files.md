# Exports and backups replace files that are not their own

| how it showed | cause | fix |
|---|---|---|
| A second camp's `bundle export` replaced the first camp's file. | Any bundle counted as replaceable. | The export reads the existing file's source. It replaces its own, that of the device that it answers, or one whose start is damaged. |
| An export destroyed `PATH.new`, and two at once wrote an invalid file. | A fixed temporary name, which is safe only under a directory's lock | `tempfile` for users' paths, also for attachments |
| `backup file:///DIR` overwrote the database in `/DIR`. | SQLite reads a relative name that starts with `file:` as a URI. | Both paths are made absolute. |
| A verified backup was deleted if its parent could not be listed. | The last step synced that parent. | It is synced only when the directory is created. |
| `export --output` replaced a bundle or `identity.pem`. | It checked nothing. | It refuses a bundle, and a file of a data or fleet directory that is no export. |

**Rejected:** a mark of the source in the bundle's preamble. It needs a new format, tells a finder the device, and would not recognize the device's own files of 0.7.0.

**Cost.** Replacing an encrypted bundle derives its key once more. A killed export leaves a file `ridgesync-*.tmp`, which the next one no longer overwrites. Neither is measured.

**Tests.** `export_replaces_bundle_of_other_device`, `export_destroys_file_with_extension_new`, `concurrent_exports_write_damaged_bundle`, `backup_to_file_uri_overwrites_other_database`,
`unlistable_parent_discards_backup` and `export_replaces_bundle_and_identity`.

## Small faults fixed with them

| case | cause | fix |
|---|---|---|
| `second_offer_of_copies_panics_session` | A renewed offer removed the record of a request whose response was open. | The request is repeated after that response. |
| `page_cursor_with_plus_skips_items` | A query decodes `+` as a space. | The separator is a dot. |
| `enroll_takes_csv_rows_as_names` | Any line was a name. | Columns, quotes, comments and the header `name` are refused. |
| `alert_send_refuses_documented_board_list` | `--board` took one value. | Further boards are positional, so `--board A TEXT` still works. |
| `metrics_omit_missing_transactions` | No sample | `ridgesync_missing_transactions` |
