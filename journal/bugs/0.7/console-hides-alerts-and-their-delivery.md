# The console hid alerts, and showed unsent ones as delivered

**Found by** the review of 0.6.0, in Chromium against real nodes. The tests are in `console/test/alert-delivery.test.js`.

| how it showed | cause | fix |
|---|---|---|
| A green "Saved" and "No edits waiting" beside an alert or acknowledgement that no archive had. The first acknowledgement removed the only hint. | The header counted only transactions, and `describeDelivery` returned early. | The header, Status and a sync's result show both counts. A saved alert's notice is a warning. The list marks every alert that no archive has, and names revoked acknowledgers apart. `has_other_content` is a failure. |
| A tap 160 ms after the first alert appeared acknowledged it unread. | An empty banner did not start the interval in which taps are ignored. | Every change of the banner starts it. |
| A new alert was above the scrolled banner, or only counted because three others were sent later. | The banner kept its scroll position, and knew only the order of the list. | It scrolls to the top, where the last arrival is. |
| Acknowledge did nothing while a form was open. | A modal dialog makes the page inert. | The button looks disabled, and says why. |
| Leave removed an unacknowledged alert without a word. | The form did not read alerts. | It counts them, and refuses once if another has arrived since. |

Ordering the whole banner by arrival was rejected without being built: a joiner gets a board's latest alert first, so older ones
would displace it. The latest three therefore stay, and one late arrival goes above them with a mark.
The API gives no time of arrival, so a reload forgets which alert came late.

**Cost.** The poll reads 50 alerts instead of 3. With more than 50 unacknowledged ones, each change of their set reads them all. Not measured.
