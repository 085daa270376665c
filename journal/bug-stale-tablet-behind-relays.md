# K33: A stale tablet behind relays stayed stale until a timer ended it

**Found by** the release check, in a failed run of the audit's campaign `gateways`.

**How it showed.** The tablet still needed snapshots after 24 complete round trips.

**Cause.** A rebase needed a snapshot of every active board. The relay had later snapshots of some boards, and of the others only the history and snapshots that were older than the tablet's own boards. A sender withholds those.

**Fix.** A board that the log can bring to the cut of the rebase is its own snapshot (`rebase_boards`). If a peer sends no snapshot of a board, the tablet asks it for that history.
Asking for the older snapshots also passes the case, but every equally stale crew mate would then send all its boards.

**Tests.** The case `stale_joining_tablet`, and `meetings/rebases.rs`.

**Cost.** The journal gets a copy of each such board. Not measured.
