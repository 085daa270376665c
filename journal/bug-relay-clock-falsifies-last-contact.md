# A relay's fast clock made an old report the latest one

**Found by** an independent model tester of the clients.

**How it showed.** A tablet that had been silent for 19 hours was heard of "just now". Its old report replaced a later one, so it was missing from the holders.

**Cause.** The first relay dates a report by its own clock, and the archive lowered a future time to the present.

**Fix.** A relay's own report precedes the others and has its clock's reading, also in 0.4.0. The receiver converts each time by that offset, if it is a minute or more. A time that is still in the future becomes the age of the device's boards, which the contact followed. Without one, the report is dropped.

**Test.** `fast_relay_clock_falsifies_last_contact`.

**Cost.** No bytes. If a relay's clock is set while it carries a report, that report's time can be off by the step.
