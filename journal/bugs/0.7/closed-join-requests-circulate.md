# Closed join requests circulated without end in a live mesh

**Found by** the model that built the fallback, while it measured the engine before that change.

**How it showed.** A simulation of 200 tablets used 15 CPU minutes within a few steps after hour 62, and was stopped there. Stack samples were in `send_requests` and in the ingestion of deliveries.

```text
ridgesync fleet generate --seed 3 --hours 120 --tablets 200 --boards 1000 --boards-per-tablet 20 --items-per-board 30 --transactions-per-day 15 -o s.jsonl
ridgesync fleet simulate s.jsonl
```

**Cause.** From the code, and confirmed only by the fix. A neighborhood keeps 128 requests and evicts closed ones first. It then takes the open version again from another peer. A session sent each version that differed from
its last, so both versions travelled for as long as the sessions lasted. The hop limit does not end that, since a recent request passes any number of relays.

**Fix.** A session sends only versions above all that it has carried for that device. The same simulation then passed those steps within 15 s. The fallback's requests follow the same rule.

**Cost.** A peer that has evicted a closing keeps the open request until its next session.

**Test.** `a_session_sends_no_version_below_one_that_it_has_carried`.
