# A sender that closes behind a backlog and calls again can pass it
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestASenderThatCallsAgainDoesNotPassItsOwnBacklog` in `internal/api/bridge/cotin`, and `TestAnotherMachinesBacklogIsAwaitedAndItsOtherSendersAreNot` in `internal/api/bridge/cotnet`

**Cause.** A hang-up comes only after all that was sent before it. Until then `cot-in` took the host's new connection for another sender's, and read both at once. Nothing was lost.
It was what was left of [the same fault during a stop](sender-passes-its-own-backlog-during-a-stop.md).

**Fix.** A new connection is handled only when each earlier one of its host has dealt with what had been written to it by then.

| The earlier connection | Its backlog is over |
| --- | --- |
| Has hung up, or a stop is ending it | At its end. |
| Is from this machine | After as many bytes as the two sockets held, which the system tells exactly. An idle one costs no wait. |
| Is from another machine | When it has run dry, and a lost segment has had time to come twice (0.7 s and four round trips). Or after 16 MiB, four times what Linux lets a socket hold. |

An empty socket is not yet dry, since on a slow link it is empty after every segment. But TCP sends a backlog in full segments, so short ones show a sender with nothing left.
After a full one, or with bytes waiting behind a lost one, it takes 25 s of silence. While it is awaited, a backlog may use the outbox's room for alerts, so that a full outbox does not hold an alert up.

Over a link of 2 Mbit/s between two network namespaces, a sender made four calls with 4,002 events, while another on its host sent 50 a second. All came in order in five runs of five. One run before the fix lost the order at the 216th.

| Other design | Why not |
| --- | --- |
| Wait for silence alone | A sender of ten events a second is never silent, and takes an hour over 16 MiB. |
| Write to the old connection, to see whether it is closed | Its system answers with a reset, and throws the backlog away. |
| Order by the events' own times | A sender's clock may be wrong or stopped. |

**What no system can do.** Take two runs. In one, an open connection is idle for good. In the other the network holds back all of its segments, and passes the new connection's.
The bridge sees the same in both for as long as that lasts. The first run needs it to go on at some time, and in the second that passes the backlog.

**A second reader upholds this.** Nor can the order be mended afterwards, since a late backlog looks like another sender on that host that has woken up.
The manual states the 0.7 s, the 25 s and the 16 MiB. A longer wait would hold up each alert that comes on a new connection. The test that skipped now fails instead, and no other lost an assertion.
No trial had a link that loses segments, so the 0.7 s rests on reasoning.
