# Changed checks of 0.8: the simulator's checker

These need an independent check. [The traces](../bugs/0.8/checker-overestimates-small-relays.md) show why each old one was wrong.

| check | change | still due |
|---|---|---|
| `check/sizes.rs`: whether a relay has room for the boards | It counts moved values, forwarding records and stamps. | Every round trip through a relay that holds the estimate, which is 3 to 18% above the real size in the campaigns |
| `check/capacity.rs`: whether it has room for a refill | It counts all requested entries that the archive lacks. | Every refill that fits |
| `check/holdings.rs`: a damaged entry | No offer restores it before the device has found the damage. | The entry, from the next offer after that |

No existing test's assertion has changed. `FailingStore` of `meetings/store_failures.rs` also counts scanned entries, and `progress/outdated_join_snapshot_is_not_requested` is no longer an expected failure.
