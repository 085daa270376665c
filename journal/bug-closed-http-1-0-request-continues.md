# Closing an HTTP/1.0 connection did not cancel its request

**Found by** an independent model tester of the clients.

**How it showed.** The meeting went on.

**Cause.** Only sending bytes tells a close from a half-close, and HTTP/1.0 has no interim response.

**Fix.** The node sends the first byte of the response early.

**Test.** `closed_http_1_0_request_keeps_meeting`, and the tests of `http/connections.rs`.

**Cost.** Not measured.
