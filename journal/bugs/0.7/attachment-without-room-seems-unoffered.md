# An attachment without room was reported as not offered

**Found by** an independent model tester of the clients, on real nodes.

**How it showed.** After a complete meeting, `size` was `null`, and the command advised another sync. An import counted two new attachments, of which one had evicted the other.

**Cause.** Only a download recorded a length, and none starts without room.

**Fix.** A request keeps the offered length. The status computes `lacks_room` from it, and the command line and the console name that cause. An import counts what is stored at its end.
Recording the refusal in `create_download` would have missed the longer offers, which a session skips after the first refusal.

**Test.** `answers/attachment_without_room_seems_unoffered`.

**Cost.** One write of the file of requests for each attachment without room.
