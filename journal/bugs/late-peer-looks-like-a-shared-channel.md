# On a busy machine, a link takes its own queue for a shared channel
- State: fixed
- Kind: promise
- Case: the audit's `gap-that-a-neighbour-shed`, which held 181, 188 and 210 updates a second on a cut of 300
- Found by: the audit
- Test: `TestALinksOwnOverflowIsNotTakenForASharedChannelWhenItsPeerReadsLate`

**How it showed.** Twelve copies of the case passed side by side. With ten copies and twelve spinning processes on two cores, 9 failed. A recent change to the post's gaps was suspected, and all 10 failed without it.
I then logged each link's verdicts. Of ten runs, the seven that failed had a link that counted as shared, and the three that passed had none. Such a link starts from a small allowance, and takes 20 s or more to regain its rate.

**Cause.** Long waits and loss are a sign of sharing only if under ten of the queued frames are the link's own. That number was worked out from the frames that were timed. But a peer that runs late reads many frames at once,
and only the last of them is timed. So a queue of 32 frames, all the link's own, seemed to hold three or four of them.

The audit made it worse. Its relays queued a frame when they read it. After a stall they found a burst that nobody had sent, and dropped its end. [The cluster's air](../late-wake-ups.md) once had the same fault.

**Fix.** Frames that were read together count as the link's own. The relays date each frame by the kernel's stamp, and keep their rates and their queue of 32.

These runs had twenty copies and sixteen spinning processes on four cores, beside other work that varied.

| | runs that failed | runs with a shared link | the reader's worst rate |
| --- | --- | --- | --- |
| As it was | 11 of 18 | 13 | 48 |
| The relays alone | 3 of 12 | 4 | 153 |
| The link alone | 3 of 10 | 0 | 274 |
| Both | 3 of 10 | 0 | 288 |

On the emulated air, with both ends stalling in six ways at three rates, 13 links of 360 were taken to be shared before, and none after.

**Wrong guesses.** I first blamed the relays alone. My first stamps could also go back by a microsecond, so that a link with no limit, whose queue is no time long, dropped frames.

**What is left.** Two of the six failures in the last two rows had [another cause](lane-is-moved-to-a-full-link.md). In the other four the post accepted 234 to 250 a second, where 255 are due, and its reader got 275 or more.
Its governor had slowed a little. I did not trace why, and saw it only where the nodes had to wait for a core.
With both causes mended, and thirty copies on six cores of a busy machine, 4 runs of 15 failed. Three were of that kind. In the fourth the reader got 215, as history was slow on both paths.
