# `cot-out` asks about every term that it has served

## The problem

The bridge heard of a branch in three ways: by its forward reader, by a check when one reader took over from another, and by a recall of the terms that it had at its start. A term that only the history had read fell between them.
It also judged a recovered event by the post that carried it, and let a term that nobody knew hide the stream's alarms.

## The options

| Option | Why not |
| --- | --- |
| Take back all that the stream no longer has | That was [tried](bugs/full-card-cancels-a-true-alarm.md), and cancels true emergencies after a plain split. |
| The post publishes withdrawals | Readers would need no rule, but it changes how the ledger undoes a theft. It was not built. |
| **One loop for each term** | Chosen. |

Each term that has accepted or carried a served event is put to the node, until the stream is known to go on from it. That answer lasts while the forward reader stays in one term, since that reader hears of any later branch.
An event is taken back if the term that first accepted it is revoked, and the stream does not have it. The check and the recall are gone, but with the two new messages below the bridge is no shorter.

## What no bridge can know

- **A thief's term says that it recovered an honest event, whose holders are away.** In one run that is true. In another the thief, with a changed program, made the origin up. Everything in reach is the same in both.
  So the event has 15 s to come again, and is then taken back. If it comes later it is shown again, and a chat message is followed by CONFIRMED.
- **An alarm is from a term that no node in reach has heard of.** The run with an honest crew that is away, and the run with a thief, look the same. To cancel a true alarm is the worse mistake, so it stays, with NOT CONFIRMED.
  A bridge that has been restarted no longer has that alarm, and says nothing of it.

A second reader rejects both as arguments that no system could do better. Each rests on evidence that was in reach and was not kept: [the first post's signature](bugs/honest-event-that-a-thief-recovered-is-taken-back.md),
and [the term's holder](bugs/thiefs-alarm-stays-once-its-term-is-forgotten.md). Nodes now keep the first post's mark, which mends the first. The bridge now saves the holder, which mends the second.
