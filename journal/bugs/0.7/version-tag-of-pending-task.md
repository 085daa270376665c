# `if_match` accepted a stale write on a pending task

- **Found by** the independent test of the clients of 0.6.0.
- **Showed as** a `set` or `delete` with an old `version` tag that committed, and removed an edit which the same device had shown.
- **Cause.** The tag hashed only the values in the slot. A task that gained a field and then became pending had its earlier tag again.
- **Fix.** The tag also hashes the name and the stamp of each missing field. Names alone would not do: a device can show a second edit of the field between two pending states.
- **Tests.** `the_version_tag_of_a_pending_task_covers_its_missing_fields`, `safety/version_tag_matches_pending_task`.
- **Cost.** None for shown items, whose tags are unchanged.
