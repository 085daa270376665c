# A half-closed client got an error with status 200

**Found by** the list of known bugs of 0.6.0.

**How it showed.** A client sent `POST /v1/sync` and closed its sending side. If the meeting failed after 200 ms, the status was 200.

**Cause.** Only a write tells a close from a half-close, so the node started the response early.

**Fix.** It writes only [bytes that every response starts with](../../decisions/api-connections.md#half-close).

**Test.** `a_client_that_half_closes_gets_its_response` now also has a failing request.

**Cost.** A client that half-closes and goes away later is noticed at the next of seven probes, or when its kernel drops the socket, instead of within 400 ms. That follows from the code, and was not measured.
