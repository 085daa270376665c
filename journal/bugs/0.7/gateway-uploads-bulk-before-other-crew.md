# A gateway uploaded one crew's bulk before another crew's edit

**Found by** an independent model tester of the core, on real nodes. 0.6.0 did not have it.

**How it showed.** With both crews in live sessions with the gateway, an edit reached the archive after 31.6 s instead of 1.9 s, behind 600 kB of the other crew.

**Cause.** A tablet whose local peers have written all of its unarchived entries sends them in its first flight, in stamp order and at any length. That holds for every gateway in a camp.

**Fix.** A gateway keeps the limit of 96 KiB. The archive asks for the rest, which comes in the order of its dependencies.

**Test.** `progress/gateway_uploads_bulk_before_other_crew`.

**Cost.** A round trip before a gateway's long upload, as in 0.6.0.
