# A complete fallback for blocked tablets

> A blocked tablet would publish what it has, one source would answer with a bundle, and relays would carry that unread. It is designed and not built. Four open stalls wait for it.

**Nothing here was measured, unless it says so.** The design was read from the code.

## The problem

A relay keeps one snapshot of each board and ranks them, whereas a stale tablet needs a matching set. Each correction of that ranking has ended one stall, and [several](../bugs/joins.md#stale-holder-withholds-board-from-relay) have caused another.
A bundle from one source always matches, and a relay needs no rule to choose among its parts.

## Why it is not built

It needs a protocol beside the streams, a store on disk and in the simulator, and a host task that exports and imports. Its trigger competes with the catch-up of a returning fleet, which must be measured first.
That was too large for 0.6.0. The existing rules were [corrected](relayed-requests.md) instead, which closed three of the seven cases that the design had addressed.

## What it can reuse

| need | today |
|---|---|
| Write an answer | `View::export_bundle` and `list_exportable_boards`. They write only snapshots: no steps, and no base cut. |
| Apply it | `BundleImport::decode` gives deliveries. `replica/bundles.rs` applies them from an undo point, and discards what does not fit. |
| A protocol beside the streams, over a host's store | `session/attachments` |
| A late trigger | `needs_rebase`, which `update_lag`, a relay floor or a peer's `Stale` sets |
| Missing | Requests with cuts, *flows* (a bundle in transit), a signature on the body, a store for flows in the simulator, and steps in a bundle |

## Decisions

1. **Flows stay outside `State`, the journal and the relay log,** behind a trait `FlowStore`. All of it can be recomputed, so no store format changes. The logic is in the core, with a store in memory for the simulator.
2. **Bundles are no attachments.** Those stop after three hops, wait until the device is current, are left to a leader, and are offered only when complete, so no small relay passes one.
3. **Snapshots only, at first.** No new code then changes a board. After 8 days snapshots were measured at 1,951 kB, against 493 kB for a state transfer, so the trigger must be late.
4. **The source signs the body.** A body has no checksum, and its `is_archive` pins entries and records a meeting. A flow's bytes are the unencrypted file, and `Node::import_bundle` checks its signer, role and revocations.
5. **The host exports and imports on a task of its own,** never in a session's poll. That task must finish before the meeting is complete, or each direction costs a further meeting.

## Records and rules

```rust
struct FallbackRequest {  // One per device. The highest (counter, hash) wins. Without boards it is closed.
    device: DeviceId, counter: u64,
    active: BoardSet, joining: BoardSet,
    shown: Cut,           // visible ∩ archived
    visible_hash: u64,    // tells that the requester has changed
    age_s: u32,           // summed running time, as for alerts; it expires after 14 days without a renewal
}
struct FlowAck { requester: DeviceId, source: DeviceId, bundle_id: u64, byte_count: u64 }  // merged by maximum
```

Acknowledgements are apart from the request, because `shown` takes 3 to 51 kB in a large fleet. `bundle_id` must exceed the acknowledged one and name its content, or a restored source reuses an id and two bodies mix.

| rule | condition |
|---|---|
| Open | A rebase or a join has outlasted two meetings, with or without news. Never while a direct meeting with an archive is still resuming. |
| Answer | The source can export all active boards, shows `shown`, and adds archived entries or a joining board. Not while it has or carries an unacknowledged bundle for that requester. |
| Answer a join alone | The source has a joining board, but not all active ones. The requester accepts it only if its log can bring it to the cut. |
| Relay | Of each flow, one range from the acknowledged offset, in equal shares of at least 4 KiB. The next frame is from a random flow. Never left to a leader. |
| Apply | At the last byte: import, and acknowledge whatever the outcome. After a discarded bundle, `counter` rises only if the requester's boards or cut have changed. Otherwise the same bundle repeats for ever. |

## What remains

Each step can land alone.

1. The records and rules as pure functions of a `View`, `FlowStore`, and the store in memory.
2. An option of the export that omits alerts, other boards' labels, and the entries outside the snapshots' cut.
3. The session's messages, sender and receiver.
4. The node's store and its task.
5. Flows in the simulator. Campaigns must deliver with all prefetching off, and a season's satellite bytes may rise by 5% at most.
6. Steps or a state transfer in a bundle, and deleting the ranking of staged snapshots. The rebase stays, since the import uses it.

| open case | expectation |
|---|---|
| `later_snapshot_in_relay_blocks_holder`, `stale_mate_passes_later_snapshot` | Steps 1 to 4. The holder can be stale itself, and must still export its boards. |
| `blocked_join_fills_small_gateway`, `skewed_clock_keeps_crew_stale` | An eighth of the budget of 60 kB is too little. They need 118 kB in 15 round trips and 80 kB in 20, and 7.5 kB in each gives at most 112 and 150 kB before the trigger's delay. Flows must displace prefetch, up to three quarters. |

## Risks

| risk | answer |
|---|---|
| Bundles are not shared: a crew of 20 behind one relay takes 20 copies of about 2 MB. | Measure a shift change before step 3 lands. |
| Every holder answers before it sees another's flow. | Two flows per requester in a relay. Prefer progress, and rotate after a discarded bundle, or ranking returns. |
| Another path overtakes a bundle, which is then discarded. | The requester renews. That this ends is a [stated limit](delivery-limits.md#a-join-that-another-path-overtakes). |
| An export is one buffer of up to 512 MiB, stored until it is acknowledged. | One at a time, with a bound on their sum. A full disk drops flows first. |
| A flow could show a relay more of a restricted board than a carried snapshot does. | Not checked. |
| A replayed bundle of an archive counts as a gateway's meeting, and its alerts do not age. | Step 2 omits the alerts. |
| One damaged frame spoils a bundle, and only the requester notices. | A checksum for each frame on a relay's disk, and a new `counter` after a refusal. |
| Many requests fill each short window. | The share and cursor of the join requests. |
