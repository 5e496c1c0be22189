# A shaped link is left idle on a busy machine, and the site gets just under 85%
- State: fixed
- Kind: promise
- Case: `mesh/one-slowed-link-stops-a-fast-site`, `mesh/slow-lossy-links-halve-the-site`
- Found by: an independent tester (a model)
- Test: `TestAShapedLinkIsKeptFullOnABusyHost` and `TestAShapedLinkWronglyTakenToBeSharedRecovers` in `internal/protocol/link`

**How it showed.** Behind a link of 40 the other tablets got 32 to 34 updates a second, where 34 is due. Behind lossy ones they got 30 to 33, where 30.6 is due.

**Cause.** A trace of each frame on real processes showed four.
- The host's greeting takes one frame of the shaper each second. The meter took that step for a change of rate, and started afresh every second.
- After a rest two frames pass the bucket together, and only the second is timed. The floor was then guessed a whole frame too low, so every frame seemed to queue.
- A bucket that has not been found reads as 6 ms of jitter, and none was looked for above 2 ms.
- A link that was wrongly called shared stayed so. Each restart of the meter renewed that, and so did the queue that its own allowance made.

**Fix.** Two frames that are late alike on a shaped link move only the queue. A frame that was read with the next bounds the floor. Three frames in a row at the very floor show a bucket through such jitter,
and one that has been seen twice is believed in for a minute. Only waits behind others keep a node's links wary. The first case then gave 35 or 36, and the second 33 to 35.

**What failed.** Sending a third as many greetings gained nothing by itself. Looking for a bucket at any jitter kept shaped links full, but a far radio that got faster was then taken for one: 48 of 200 changes of rate were followed late, against 1.
With two frames near the floor as the sign, it was 73.

**Cost.** On a busy machine a shaped link keeps up to 60 ms queued. Behind a shaper with 10 ms of true jitter, a link can still be idle 3 to 6% of the time.

**It was undone once.** With it, a busy link that got faster [stayed at its old rate](faster-links-stay-slow.md) in seven runs of eight, against two without it. The meter was mended, and this fix was put back unchanged.
The first case then gave 34 or 35 in four runs, and the second 35, on a machine with three or four times as many busy threads as cores.
