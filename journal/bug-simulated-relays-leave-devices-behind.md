# Open: two simulations without direct meetings end with undelivered transactions

**Found by** the simulator, on new seeds.

**How it showed.** Of 1,500 seeds of `fleet campaign --relays-only` from 700000, seed 700112 ends with 398 undelivered pairs and seed 700695 with 47. Neither violates atomicity or order. Both give the same counts on 0.4.0.

**Cause.** Not traced. It may be the engine or the checker.

**Fix.** None, and none has been tried.

**Test.** `simulated_relays_leave_tablet_behind` and `simulated_relays_leave_archive_behind`, which are expected failures.

**Cost.** None.
