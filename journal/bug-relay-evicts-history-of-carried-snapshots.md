# A relay evicted the history that its carried snapshots needed

**Found by** a model that ran `ridgesync fleet campaign --relays-only` on new seeds.

**How it showed.** With seed 900204, a stale tablet got snapshots of all five boards from a courier, and stayed stale. 24 deliveries were missing at the end.

**Cause.** Four of the snapshots were four entries behind the fifth. The courier was above its budget, and had no cut to evict up to between its floor and its whole history. So it dropped those four entries with the older ones.

**Fix.** The cuts of the oldest and the latest carried snapshot are steps of the eviction, so the history after them goes only if that before them has not made enough room.

**Test.** `relay_evicts_history_of_carried_snapshots`.

**Cost.** Up to two more steps in an eviction. Not measured.
