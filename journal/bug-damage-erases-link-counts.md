# Damage in `links/` erased the day's counts, so relaying exceeded the uplink quota

**Found by** the fix for a [bad sector](bug-bad-sector-in-link-counts.md) there, which left it.

**How it showed.** After one flipped byte, a courier that was above its quota of 50 kB downloaded another 155 kB of relay data.

**Cause.** The counts had one copy, and a damaged file counts as empty.

**Fix.** Each save also writes `links-today`. A read takes the copy with more bytes.

**Test.** `damage_erases_link_counts`.

**Cost.** Twice the syncs for each save, which is in the background except at midnight. Not measured. Earlier days still have one copy.
