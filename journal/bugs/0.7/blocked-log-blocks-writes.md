# An unread standard error stopped the node

**Found by** the review of 0.6.0.

**How it showed.** Once the pipe was full, reads, commits and SIGTERM hung.

**Cause.** The runtime's threads wrote each line themselves.

**Fix.** One thread writes. A caller waits up to 200 ms for its line, and none waits while the thread is stalled. Beyond 4,096 queued lines, they are counted and dropped.
`tracing-appender` never waits, so a killed node would lose its last lines.

**Test.** `progress/blocked_log_blocks_writes`.

**Cost.** One thread, and a handover for each line. Not measured.
