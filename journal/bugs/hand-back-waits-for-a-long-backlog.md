# Under full load, a post that was away for a minute waits 21 minutes for its role

- State: open
- Kind: hang
- Case: the audit's story `takeover`, on seed 3802
- Found by: the audit
- Test: `test/open/links/hand-back-waits-for-a-long-backlog.py`

**How it shows.** The post is frozen for 66 s while the load fills the cut. A spare takes over, and the stream goes on. In the simulator the role goes back 1,277 s after the thaw.
Until then a program that knows only the first post's address cannot publish. The audit allows three minutes, and passed on seed 3801.

**What is known.** A post asks for its role only once it is current. A backlog of over 49 s of its intake is long, and gets about 7% of that intake, as any tablet's would.
Treating it as short would hold the whole site to a tenth of its rate for over a minute. Passing offers on to the stand-in would cost nobody, and is not built. They could travel as stamped reports under the post's key, once nodes run on those.

In the audit's run, the reader on the thawed post also got only 30% of the cut in its worst 20 s, and was 118 s late. The audit did not count it as catching up. That is not traced.

**Why offers are still not passed on.** I designed it on the carrier: one batch at a time for each urgency, with `unknown` in place of every refusal, since a relay can replay a parcel. Two things stopped it.

- It would launder a theft. A stolen post's updates are withheld because they are in its own term. Passed on, they would be in the honest term of a stand-in that has not heard of the revocation, and nothing could take them out. Each would have to name its signer, and be withdrawn as a thief's reports are.
- Bridges and `publish --follow` wait for a node whose status says that it is the post, and then read its stream. They would wait as before.

**Handing back with a gap was built, and is worse.** [The patch](../lost/hand-back-with-a-gap.patch) has a post with a long backlog go to the live stream, take its role, and [fetch the rest as the post](../leading-with-a-gap.md). In the script's run the role was back 40 s after the thaw, with a pause of 1.4 s, and every promise was kept.
But the post needed 100 s more for its log. For all that time it would turn away every key that it does not know, and every publisher whose last update lies in the gap, where the stand-in takes them at once. That wait is at the whole site, and grows with the absence.
A cure needs the stand-in's index of the gap, or its answer for each such key.

**Measured by load,** in one run each of the script's site, made longer. The thawed post is its narrowest place, at 274 packets/s.

| offered | the role is back after | with a pause of |
| --- | --- | --- |
| 140 packets/s | 76 s | 0.4 s |
| 190 | 60 s | 0.9 s |
| 220 | 285 s | 1.5 s |
| Flat out | 1,300 s | 2.3 s |

Flat out, that late hand-back also breaks `rate`: six tablets get under 85% of the cut, and the worst 75.5% for 20 s. The manual says that the pause is under 2 s. The script ends too soon to show either.

**Two simpler ways that are no cure.** Neither was built.

- *Catching up faster.* The post wakes 21,500 packets behind. The others are due 85% of 274 packets/s, which leaves it 41 a second. So it needs nearly nine minutes, unless the site slows as the promises allow only for a short backlog.
- *Telling the client the stand-in's address.* The answer already names the stand-in. But its API may listen only on loopback, or be many hops away with no route, and a client would be sending its token to an address that it was never given.
