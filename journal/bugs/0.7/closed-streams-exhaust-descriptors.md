# Closed event streams kept their descriptors for 30 s

**Found by** the review of 0.6.0.

**How it showed.** A client that opened and closed about 1,000 live queries, one at a time, used up the node's descriptors. Commits and meetings were then reset.

**Cause.** The server allows half-closed clients, so hyper ignores the end of a client's stream. It noticed a close only at its second write, and an idle stream has
one every 15 s.

**Fix.** An event stream writes a comment as soon as the client's stream ends, and ends when the socket reports the reset. A half-closed client stays connected, and
gets a comment every 200 ms, which finds its later close.

**Test.** `progress/closed_streams_exhaust_descriptors` and `progress/half_closed_stream_follows_until_closed`.

**Cost.** Five comments a second for a half-closed client. Not measured.
