# Publishing fast, in order, and once

## The problem

An acceptance takes at least 4 ms on loopback and about 0.2 s over radio, so a publisher must have many updates open. They must
keep their order through refusals and restarts, and none may be lost or doubled.

## One request, both ways at once

Parallel requests can overtake each other, and batches in turn leave the post idle between them. So a fast publisher sends one
endless request and reads outcomes as it goes. curl can do that with `-T -`. The first outcome that is not an acceptance ends it,
and stands for all that follow, so neither side tracks holes. The retry loop is written once, in `Stream.Run`, for the Go
package and the HTTP client alike.

That makes a refusal dear: the client sends its whole window again, up to 8 MiB. My first design avoided refusals with a window
in the node that followed the waiting time. I dropped it before it ran, on seeing that the post's waiting room is sized in bytes
and refuses at once, so a second 1 MiB update would be refused at any window. The node now just holds a refused update and offers
it again at its Retry-After, and passes the refusal on only after a second with nothing else open.

The node reads the client's whole window ahead. Otherwise updates would wait unseen in TCP's buffers, and `waited_s` would hide
that time.

## A key used twice

The post knows an update by publisher and counter. If a key alone named the publisher, a script that reused its key would have
new updates answered "accepted" with an old number, and never delivered. So a request's publisher is a hash of the key and the
bodies. A stream cannot be hashed in advance. There the node reads a repeated update back from the log, and refuses it if the
bytes differ. Only repeats pay for that.

## Faults found with real processes

- A node that was closing told its publishers "unknown" with no Retry-After, which means that a retry cannot help. A client that
  heard that before its connection was cut gave up, where it should have waited for the restart. Closing is now retryable.
- Ending a stream with its body unread reset the connection. The client then saw a broken pipe in place of the reason. The
  server now reads on for up to a second.
- If the post died before a stream's first answer, the client hung for 60 s. `http.Client` does not report a dead connection while
  it waits for more of the request's body. The client now dials, writes the request and reads the answer itself.
- `seq 200000 | tidecast publish | head -1` died of SIGPIPE with some 16,400 updates accepted, and its drawn key died with it, so
  no rerun was safe. The command now outlives its output, and prints its key whenever it fails with anything accepted or in doubt.
- Go's query parser drops a pair that it cannot decode. `publisher=50%` therefore drew a fresh name, and each retry published
  everything again. A stream also ignored `Idempotency-Key`. The API now refuses any parameter that it would not read.
- The client's timer for a frozen node ran from the last answer, so an update after 59 idle seconds had one second. It now
  starts with the first unanswered update.

## The simulator on the same pipeline

The simulator had a publisher of its own, which offered each update singly. Moving it to the product's window and pipeline showed
two faults in those, the first on reading and the second in the campaign:

- After a refusal for good, the pipeline went on offering later updates while earlier ones were open. It now halts at once.
- When the pace fell and the waiting room expired, the refusal could not be reported until the earlier updates were answered, and
  the post idled for that whole trip. The pipeline now offers those again by itself.

## Memory

53 stalled batches of 16 MB killed a post with 1 GB. A request now sets its length aside before it is read. One pool alone would let
stalled batches stop the main feed, so each request has 64 KiB of its own, and a quarter of the pool is for streams. Streams are
charged byte by byte, since most are idle, which needed readers that hold only what they have been sent: `bufio.Scanner` keeps its
largest buffer, and a frame's four bytes could claim a megabyte. The post peaks at 126 MB under those 53 batches. The worst that I
found is 900 streams that each hold a 1.3 MB line and then close together: 665 MB, half of it garbage.
