# One alert from a fast clock ended the order between boards

**Found by** a tester of the new order of alerts, before its release. Release 0.6.0 passes both cases.

**How it showed.** A week after one alert from a fast clock, a correction on another board was listed before the alert that it corrected.

**Cause.** A reader ignored every unshared bound of a board that had a postdated alert, also bounds from other alerts, and also where one order satisfied both halves of the promise.

**Fix.** It ignores them only up to a postdated date, and only if following that date would put an alert after a later one. See the [decision](../../decisions/alert-order-and-positions.md).
In such a cycle no order keeps the whole promise. The reader then ignores all of that board's unshared bounds up to the date, which can be more than the cycle needs.

**Tests.** `answers/old_fast_alert_ends_order_across_boards`, `answers/unlisted_fast_alert_ends_order_across_boards`, and three tests in `tests/meetings/alerts/order.rs`.

**Cost.** While an alert follows a postdated one on another board, each listing ranks and sorts the listed alerts a second time. Not measured. The arrival of an alert can reorder earlier ones.
