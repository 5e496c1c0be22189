# One list of calls

**Problem.** `tidecast sos`, the metric and the alert took their calls from the screens' picture, but fed it differently: only when asked, from the first update, for 3 s, and with no heard reports.
Testers (models) showed a gauge of 0 for 108 s and 120 s while an SOS stood, an empty list at a post that could not accept, and ended calls listed as standing. The dispatcher's screen had a third opinion, since only its own button silenced a marked call.

**Invariant.** Whenever the list says that it is sure, it has just the calls that stand, and which are seen. The post's screen comes to ring for just the unseen ones.
`TestTheListTheMetricAndTheDispatchersScreenAgreeAfterEachStep` draws stories of calls, ends, replies, removals, restarts and a post with too few witnesses. All four of its seeds failed before the change.
It also showed that the list missed a call's removal by a feature with no label, which the screens obey. The post now marks that as an end.

Only the chosen design was built. The others lost on reasoning.

| Option | Why not, or why |
| --- | --- |
| Take the calls from the state | A call in words has no subject, and a later report on a subject takes a standing call out of it. |
| Read from the first update in the background | A new call still waits behind the whole log, and meanwhile the list has old calls without their ends. |
| Run the screens' whole follower in the node | It reads every routine update too, and keeps a picture of them. |
| Save the list, and go on from there | It is one more format, and does nothing for an upgrade or a spare that has just been appointed. |
| **New updates at each request and every 2 s, history from the newest back in doubling steps, and the heard reports** | Chosen. A new call never waits for history, and an end is read before its call. |

A step that finds nothing for a second no longer holds up the earlier ones, since a post that cannot accept never says that a reader has caught up. So the list may still have a call without its end, and its remark says so.
A reader that cannot catch up within a second leaves what it lacks to the history.

**Doubt is an answer.** The list is in doubt while any history is unread or has a hole, and while a branch is stranded. `tidecast_calls_in_doubt` is then 1, the series that says "no calls" is absent, and an empty list is an error.
After a branch the list starts afresh. The screens keep a branch's words as unconfirmed, but that needs their verdicts on thieves too, and tablets send their calls again anyway.

**A mark is for good.** An earlier design let a cancelled mark ring again, so that a slip could be undone. But a reply that expired then undid it as well, and the crew was told that nobody had seen its call.

**What is only heard counts both ways.** A tester's judge from before this list compares it with the stream alone, and objected to 68 entries in three runs under faults. In 31 a call that stood in the stream was missing,
and each time that node had heard the crew's later all-clear, which was yet to be published. The other 37 were calls that it had only heard. An all-clear that may be an old retry ends none.
