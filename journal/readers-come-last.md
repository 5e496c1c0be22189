# Readers come after relaying and accepting

## The problem

A hundred readers of history on one tablet starved the tablets behind it. Each batch holds the node's loop briefly, but encoding and sending it take about
five times as long, and on one thread Go polls the network only when nothing else can run, or every 10 ms. And 300 idle readers took all of a post's 256 files, so that it could
not open its own log.

## Rationing

A batch that leaves its reader behind makes the next such batch wait ten times as long as it took to read, unless the same reader is alone.
`go test ./test/system/daytwo -run - -bench Readers -benchtime 1x` sends 300 updates a second through the busy tablet, here on a machine with a load of 50:

| 100 readers of history | threads | updates a second behind it | p99 delay | history read a second |
| --- | --- | --- | --- | --- |
| No ration | 1 | 106 | 9.8 s | 156,000 |
| No ration | up to 4 | 285 | 0.95 s | 290,000 |
| **Ration** | 1 | 299 | 0.16 s | 53,000 |
| **Ration** | up to 4 | 299 | 0.24 s | 48,000 |

With no readers the p99 was 0.26 s. Live readers are not rationed, and 500 of them on one thread left 297 a second at 0.68 s.
I passed over a plain lock around reads: it orders readers, but leaves the thread as busy.

## Files

Connections are held to the limit on open files less 64, and readers to three quarters of that. At the limit the accepting loop waits, so a burst queues in
the kernel and each reader gets its 429 in words. Closing the surplus at once would have given resets.

## Telling a break from an end

Streams were unchunked to save two writes a batch, so a node's death looked like their end. Chunks cure that, but not behind nginx, which speaks HTTP/1.0 to its upstream by default.
There the socket is set to reset on close until the stream has ended whole, which also holds when the process is killed. A closing event would have reached old programs as a malformed update.

The origin of a recovered update and the heartbeat do not fit `framed` without breaking its readers, hence `framed2`.
