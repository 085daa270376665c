# A leader did not subscribe to the boards of a crew mate that connected after its uplink

**Found by** an independent model tester of the core.

**How it showed.** With live sessions throughout, the mate lacked an edit that the archive had had for 40 s. By the code it waited for up to 159 s. 0.4.0 does the same.

**Cause.** A peer pushes only the boards that an urgent request has named. A new mate started no round, and a round asked only for boards that were behind.

**Fix.** A further board in the crew starts a round on each live uplink, and such a round asks for all the crew's boards.

**Test.** `leader_never_subscribes_later_mate`.

**Cost.** A request with an empty response in some rounds of a live leader. Not measured.
