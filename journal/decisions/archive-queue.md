# Dividing a shift change between archives

> A waiting tablet asks every archive, one archive gives it a head start by its boards' traffic, and the first header wins.

## Problem

In [the first run at full size](main-job-full-size.md), one archive had a queue for 170 s, and the other had served its own tablets after 40 s. The longest responses started last.

## Which archive serves a tablet

| option | verdict |
|---|---|
| The tablet chooses by a hash, before it asks | Not built. It must wait for both handshakes in every meeting, and a slower archive still gets half. |
| An idle archive invites tablets | Not built. An invitation costs nothing, so all would move at once. |
| Archives exchange the lengths of their queues | Not built. It needs new messages, and a rule against oscillation. |
| The tablet asks both, and both order by length | Rejected on paper. They would plan the same tablets at the same time. |
| The second request has a flag, and no head start | Rejected on paper. Crew mates would have their head starts at different archives, so their shared transfer would be encoded twice. After a failure the request would have to be repeated. |
| **The tablet asks both, and the archives decide by a hash of its boards which gives the head start** | Built. No message changed. |

An archive first serves its own tablets, the longest first. It then takes the other's in the order of arrival, so the two rarely plan the same tablet at once. If the other archive is gone, every
request gets its head start. The hash leaves out boards with over twice the median's slots, which a whole incident shares.

The second request follows after 4 s, and only once the upload is archived. A lone tablet therefore never sends it. It costs a waiting tablet the first inventory of that session, on a link that is idle.

## The length of a response

The estimate weighed each board by its slots. Those differ far less than the boards' traffic. It now counts the slices that the shared history has on the boards, as soon as that is loaded.
The rest of an unfinished first response keeps its position, and so does a crew mate's request once the shared transfer is being encoded.

## The uploads

The writer had [four uploads at a time](../bugs/0.7/four-uploads-at-a-time.md) by mistake. **The wrong guess** was that the intended 96 would be faster. One run each, on the same machines:

| uploads at a time | half, s | 90%, s | p99, s | requests that waited for shares of repairs | bases that the second archive lacked |
|---|--:|--:|--:|--:|--:|
| 96 | 156 | 175 | 197 | 1,860 | 1,275 |
| 4 | 98 | 128 | 156 | 27 | 56 |

With 96, hardly any response started in the first minute. I infer that the repairs arose faster than the other archive stored them, so the tablets had to take them in shares.
With 4, the planners are busy from the first seconds, and the first responses are shorter, since most uploads follow them.

The uploads still entered in the order of arrival, since a session that waits for the writer is not polled. Its rank now follows each input. In two runs the p99 was then 156 and 181 s, so that gained nothing measurable.

## What went wrong first

- **Only the first stream lost its turn.** Its cancellation released the turn, so the session's other streams of that class went on. This was also so in 0.6.0.
- **A late header replaces the staged transfer.** Both sessions would then have cancelled. A session that has waited in a queue now discards its response if another is receiving one.
- **The losing session asked for the fleet's history.** It was the older one, so it was not on standby, and its link had carried too little to be measured. That download overtook the transfer. Standby now follows
  the order of the first responses, and such a session asks for no relay data until it has caught up. I first blamed the cancellation for this, and a trace of the requests showed the cause.

## Left

- **With 200 tablets the p99 rose from 78 to 86 s,** for all of the speed work together ([the runs](shift-change-0.7-runs.md)). It was not traced. Candidates are the request without a head start, and shared transfers from 64 requests on.
- A tablet that dials only one of two connected archives gets no head start in half of the cases.
- A tablet that is current early downloads the later uploads in a second transfer.
