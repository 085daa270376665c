# A newcomer holds back its camp's edits in an outage

> The gateway could not prove that the newcomer's other boards were unchanged.

**How it showed.** A tablet arrived at a camp during an outage, and showed 0 of the camp's 6,000 edits. They followed one archived entry on a board that it never stores.

**Cause.** A tablet passes an archived entry only with coverage of all its boards. The gateway had not heard of the newcomer, so it had downloaded none of its other boards.

**Fix.** The newcomer's demand can reach the gateway before the outage only through the archive, which has its report. A gateway now names its camp's boards to the archive, and gets those of every device that has reported
any of them. A live gateway gets an update within a minute of a new report. The prototype required half of a device's boards.

`blocking_boards` in the status names the boards that lack that coverage, and `ridgesync status` lists them.

**Cost.** In a fleet whose camps share boards, a gateway downloads nearly all history, trimmed, after its camp's own boards. Three hops already gave it 93 to 100% at 4,000 tablets. In the [simulations](../../decisions/relay-demands.md#results)
its satellite bytes rose from 0.46 to 0.64 MB a day at 100 tablets, and from 1.36 to 2.74 at 400.

**Left.** A device that has never reported the camp's board to an archive, or whose report arrived after the outage began, is still blocked if its other boards are outside all of those sets.

**Tests.** `progress/camp_edits_wait_for_unstored_archived_entry`, whose newcomer now has 1 of 21 boards in the camp, and `demands::the_status_names_the_board_whose_history_an_edit_waits_for`.
