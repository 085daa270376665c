# Power losses during the upgrade to 0.7.0

> Real power losses in the first start after 0.6.0, and in the writes that follow it.

## Question

Written before the runs. Does everything that 0.6.0 stored survive power losses during the first start of 0.7.0 and the writes right after it, and does every write that 0.7.0
has acknowledged? A kill keeps the page cache, so only a machine that drops its unsynced writes tests the order of the syncs.
