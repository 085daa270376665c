# A burst or a fast clock hid later alerts

**Found by** the review of 0.6.0, in its tests of clients and its record of requests.

**How it showed.** After 300 alerts in a burst, another crew's later alert had index 3 of 301, so `limit=3` omitted it. After one alert from a fast clock on any board, the order ignored time until that date.

**Cause.** An alert's rank was one number of seconds, at least one above the last that its sender listed.

**Fix.** A counter orders the alerts of one second. A future date is a bound before the alert's own time, and names the boards that it comes from. See the [decision](../../decisions/alert-order-and-positions.md).

**Tests.** `answers/alert_burst_hides_later_alert`, `answers/fast_alert_hides_later_alerts`, and `tests/meetings/alerts/order.rs` with a seeded test.

**Cost.** By the format, none for the first alert of a second under right clocks, 12 bytes for a further one, and about 8 more for each bound.
