# `RIDGESYNC_API` took precedence over `--data-dir`

**Found by** an independent model tester of the clients.

**How it showed.** A draw was committed on another node.

**Cause.** The options did not tell a variable from a flag.

**Fix.** With that flag, `RIDGESYNC_API` and `RIDGESYNC_TOKEN` are ignored.

**Test.** `environment_overrides_data_directory_flag`.

**Cost.** Not measured.
