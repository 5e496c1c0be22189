# Tablets with a radio of 2 Mbit/s each and a deep queue are late under full load
- State: fixed
- Kind: promise
- Case: `radio/own-radios-of-2-mbit-are-late`
- Found by: an independent tester (a model)
- Test: `TestOwnRadiosWithADeepQueueAreNotLate` in `internal/lab/sim`

**How it shows.** Five nodes each have one radio of 2 Mbit/s for all their links, with Linux's usual queue of 1,000. The post is offered more than the cut. From 60 s on, the p99 was 5.5 to 7.6 s in five runs of six, on a busy machine.
With a queue of 32 it was 1.4 s or less. The third release was 11 to 14 s late in three runs of four. It shows both with and without [the rule that was undone](wifi-with-a-queue-per-station-is-late.md).

**Cause.** In a failing run, the post's four links read 300 to 350 packets a second in all, on a radio of 210, with round trips of 0.3 to 0.7 s. The tester's guess is that they never count as shared.
A deep queue drops nothing, and `endRound` takes a wait for a sign only if fewer than `mostOwn` of the link's own frames are in the queue.

**Why it stayed open.** It was found too late for a change to the rules of sharing to be tested.

**Fix.** The guess was right. A standing wait on all of a node's links at once now counts as one queue. [The entry on slow radios](../one-queue-for-all-links.md) has the figures.
