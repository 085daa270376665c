# The console's conditions, messages and names misled

**Found by** the review of 0.6.0, in Chromium against real nodes.

| how it showed | cause | fix | test |
|---|---|---|---|
| "count is less than 10.0" matched nothing. | A value that a number would spell differently stayed text. | An ordering reads it as a number. "is" and "is not" test both the text and the number. | `query-view.test.js` |
| "severity is at least high" listed low. | Text has no rank, and nothing said so. | The caption says "in the order A to Z". | `query-view.test.js` |
| A task's move was at the end of a message of 2,900 px. | The message quoted both values of a long note first. | The move comes first, and long values stay beside their editor. | `names.test.js` |
| Conflicts and histories named items by id. | Operations carry no titles. | The console reads each item, or its history if it has left the board. | `names.test.js` |
| Two boards or devices with one name looked the same. | Only the board lists added an id. | Sentences, All items, Status and Fleet add the id or index too. | `names.test.js` |
| Alerts and "Who has it?" showed two devices with one name alike. | The API gave only names. | Alerts and holders also have the indexes. | `names.test.js` |
| "crew is 12" omitted tasks whose text reads 12. | The console sent a number without `coerce_text`. | Conditions and a board's filter send it. | `query-view.test.js` |
| The header was green while the device held another's unarchived alert. | The status counted only its own. | It has `undelivered_alert_count`. | `alert-delivery.test.js` |

**Cost.** A page of history or conflicts makes one or two requests for each other item that it names, for at most 200 items. Not measured.
