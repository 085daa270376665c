# Long lists of dependencies on a link

> A list of eight or more dependencies is coded as its difference from the previous one of the stream.

**Problem.** After 400 tablets have drawn from one supply concurrently, the next draw of each names the other 399. A relay uploaded 489 B for each.

**Choice.** `codec/writers/dependencies.rs` codes the positions of the removed dots, and then the added dots as before. It does so if the kept dots are most of both lists. A draw now takes **18 B** on the uplink, against 10 without concurrency,
on 400 real tablets. Shorter lists keep their bytes. A flag for each dot of the previous list was rejected on paper, since its time grows with the list.

**Left.** The log still stores 3,640 B for such a draw, so `progress/hot_board_edit_carries_vector` remains an expected failure. Only a barrier would shorten the list itself ([barriers](barriers.md)).
A stream's first long list has its full cost, so a tablet that uploads only its own draw gains nothing.
