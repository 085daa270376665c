# A live follower does not hear of a reopening

**Open.** Found by an independent tester, on real nodes.

**How it shows.** In a live session, a follower joins a reopened board of its assignment only once one of its own boards has news.

**Cause.** By reading, `request_incomplete_labels` needs `has_active_response()`, which news on the absent board does not cause.

**Not fixed.** No code was tried.

**Test.** `progress/live_follower_misses_reopening`, an expected failure.
