# A tablet that catches up on a slow shared channel takes the others' share
- State: fixed
- Kind: promise
- Case: none
- Found by: review
- Test: `TestALongBacklogTakesOnlyTheIdleAirOfASlowChannel` and `TestThePostMakesRoomOnASlowChannelForATabletThatCatchesUp` in `internal/lab/sim`

**How it shows.** Nine nodes share a channel of 86 frames/s, which is 11 for each tablet. One comes back lacking 3,100 packets. It is about 30 s late after its minute, and the others get 74 to 82% of a load of 8. Flat out they get 56%.
A load of 5 keeps every promise, and so does an absence of 120 s in place of 390 s. Nothing is lost.

**Cause.** The tablet judges its backlog by its intake, which is about 40 a second. It cannot see that a slower post would free the channel for it, so it takes the backlog for long, and asks for nothing. A long backlog should
leave the others their rate, but only a link puts the stream first. On a channel, history on one link delays the stream on all the others.

With a map on that tablet, the fetcher brings the history. It used to [crawl](history-crawls-beside-a-slow-stream.md), which left the others 98% and the tablet 91 s late. Now they get 80 to 98%, and it is 15 to 32 s late.

**Tried.** With a map, the tablet's judgement also swings between short and long as its intake does. Judging by its best intake since the change took two seeds of three from 25 and 15 s late to 4.4 s. All three still broke
a promise, and nothing changed without a map, so it was not kept.

**A first fix.** That backlog now clears in its minute. The tablet counts the air of the others' copies in what it could take in, and asks the post for it. [The entry on slow radios](../one-queue-for-all-links.md) has the figures.

**The second.** A backlog of over about 40 s of the whole channel cannot clear in a minute, and left the others 52 to 76%. A link that brings history now [takes only idle air](../history-by-air.md), and they get 98%.
