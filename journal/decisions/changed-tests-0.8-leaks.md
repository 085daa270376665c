# Tests that changed with the fixes of restricted boards in 0.8

| test | change | reason |
|---|---|---|
| `answers/attachment_replaces_file_with_same_name` | Expects the file's name in both values, not in the fields' names. It still requires both files. | The field's name was the leak. |
| `items/blob_references.rs`, `other_objects_and_other_stored_forms_are_refused` | The unknown key is `title`, not `name`. Three invalid names were added. | `name` is now valid. |
| `node/restricted_boards.rs`, concurrent rotations | A value without its key is `None`, not U+FFFD. | No reader gets U+FFFD any more. |
| `console/test/attachments.test.js` | The button has the file's name, without digits of the hash. | The name is in the value. |
| `test_bindings.py`, attachments | The value also has a name. | It covers `Blob.name`. |
