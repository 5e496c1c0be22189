# Answers wait for the table

**The problem.** The post signs verdicts on stamps, addressees, call signs and ends from its table of subjects, and the log keeps them for good. The table is only in memory. After a restart it took 2.4 s to read with 30,000 subjects, and 8.8 s with 100,000, on a busy machine. Under a feed of 18,000 updates a second it fell behind without bound. One flag, "not sure", stood for both of those and for a hole, and each of four callers treated it differently.

**The invariant.** A restart changes when an offer is answered, and never the answer, unless that is marked. `TestARestartChangesWhenAnOfferIsAnsweredAndNeverTheAnswer` restarts the post before every step of a dispatcher's day, and compares all that it signs with an undisturbed run.

| While the table is | A routine update with a subject, or report | An order that needs it | A call sign | A call for help |
| --- | --- | --- | --- | --- |
| Loading | Retries | Retries for 2 s, and then goes marked | Retries | Goes |
| Slower than the press | Waits in the room | Goes, with a true answer | Waits in the room | Goes |
| Waiting for a hole | Goes marked | As when loading | Retries | Goes |
| Past a hole that is lost | Goes marked | As when loading | Goes, and its publisher is told | Goes |

## Options

| Option | Why not, or why |
| --- | --- |
| Mark all that is unsure, and go on | It was the old way. One restart logged 237,000 positions as possible ends of orders, which a slow boat had to fetch before its next order. |
| Decide when the update is numbered | A refusal would come after later updates of the same publisher had been let in, and a label cannot change once its first piece is packed. |
| Let one change of crew wait at a time | Not built: 400 call signs at once would each need a round of retries. Claims hold up only those that want the same thing. |
| Wait for a hole too | A hole can last for days, and would stop every feed. |
| Find a cancellation's order in the table alone | The table has no order that lacks a subject, has expired or was cancelled before. The skips lead to all of them, and are quicker to read than the table. |
| A new tag for "unsure" on a cancellation | The last release would count it as content, give the update another name, and refuse its retry. A malformed set of members is no content, and already means everybody. |
| Spares keep their tables read | Not built. It would end the wait after a takeover, but not after a restart. |
| **Turn away for a retry while only time is lacking** | Chosen. |

## A wrong guess

Holding the feed back was expected to mend `state` on a new tablet too. It kept the post's table within 12,000 updates, at 12,600 a second, but a new tablet still took 54 s, against 76 s and more. It must read all since the oldest page of a sweep, with a table that is no faster than the post's. So such a feed now brings more pages, and it takes 3 s. Two attempts at that gave 27 and 29 s, and seemed to be gains. Neither wrote any more pages: the lag was looked at just after the table's turn, when it is always under the limit.
