# K91: a sync that failed still joined its boards

**Found by** an independent model tester of the clients.

**How it showed.** The board stayed `joining` after `peer_unreachable`.

**Cause.** The replica set changed before the connection.

**Fix.** It changes between the handshake and the session.

**Test.** `failed_sync_joins_board`.

**Cost.** Not measured.
