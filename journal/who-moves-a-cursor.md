# Who moves a reader's cursor

Four cases lost or repeated updates at a reader, and in each the client had worked out its own place. The node's errors reached a binary reader by way of
its next request, which could be anybody's. The cursor file guessed which side of a split its last write had come from. A filtered reader heard of no progress.

**The rule:** a reader's place is only ever a cursor that a node gave in that reader's own stream, and only a node says whether a cursor is on a branch.

| Problem | Option | Outcome |
| --- | --- | --- |
| An error after the headers | File it under the last cursor sent | Not built. Two readers can still stand at one place, and the error can lapse before the reader returns. |
| | An HTTP trailer | Not built. nginx speaks HTTP/1.0 to the node by default, which has none. |
| | A record in the stream, for readers that ask | Taken. It deletes the 55 lines of owed errors, and adds about 25. |
| A write that may not have happened | Go on after it | The old way, which lost an order. |
| | Go on before it, and say nothing | Crosses a printed branch with no notice. |
| | Ask the node once, at the start | My first plan. The node can change sides between its answer and the reading. |
| | Ask whenever an update of another term comes while the write is in doubt | Taken. One write holds one term, so an update of that term is safe, and any other raises the question. |
| A filtered reader's progress | With each heartbeat, every 10 s | On a LAN a small tablet can shed more than that. |
| | Each second, if it has moved | Taken. |

Silence is no answer: a node that is behind a cursor accepts the request and waits. So the doubt ends only when the node delivers something after that cursor, or names a branch.
Meanwhile the command looks at its own place again every 10 s, since the announced updates may be the last that there are.

Sending places had a side effect that I had not foreseen. A filtered reader's cursor can now be on a branch of which it was given nothing. The Go client takes the
node's `resume` by itself when that undoes nothing which it delivered.

I first sent every reader of events a `place` for its progress. A tester's checker, written from the manual, took each for the start of a reader of the latest, and failed 8 runs of 9.
So only a reader that asks gets the event. The rest get a bare `id`, which a browser keeps.
