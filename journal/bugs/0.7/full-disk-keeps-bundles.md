# A full disk kept the bundles of other tablets

**Found by** an independent model tester of the core, before the release of the [fallback](../../decisions/fallback.md).

**How it showed.** A tablet refused commits with `storage_full` while it relayed a bundle of 6 MB for a blocked tablet.

**Cause.** The steps that free a full disk dropped entries, boards and snapshots, but no flow.

**Fix.** They drop each flow for another device, also one that the tablet has written as a source.

**Cost.** A relay takes those bytes again. If a source drops a bundle of which the requester has a part, the attempt times out, and another begins.

**Test.** `progress/full_disk_keeps_relayed_bundle`, and `a_source_and_a_relay_with_full_disks_drop_their_flows_and_the_join_still_ends`.
