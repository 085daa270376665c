# A slow disk made a fast link an uplink

**Found by** an independent model tester of the fixes of joins, before the release.

**How it showed.** After two short meetings with disk syncs of 300 ms, a relay stopped downloading the fleet's history, also once its disk was fast again. A crew behind it missed an edit.

**Cause.** [A fix](bug-small-meetings-never-measure-uplink.md) added up the delays of short sessions, in which a disk sync looks like a slow link.

**Fix.** That fix is undone.

**Test.** `slow_disk_makes_link_uplink`.

**Cost.** Small meetings again measure no uplink, which costs only bytes.
