# A listener that missed a frame of a slow stream stayed short for seconds
- State: fixed
- Kind: promise
- Case: campaign seed 2305843009221405346
- Found by: the campaign
- Test: `TestAMissInASlowStreamIsSoonAskedOfTheLinks`

**How it showed.** A crowd missed 30% of its group frames, and one of its ways in was deaf. At 2 updates a second, one tablet fell 3 s behind, and so got 84.6% in one window. Other timing hides that on the same seed, but not the stalls.

**Cause.** This comes from reading, and from what the fix changed. A listener never asked its links for the newest block while the air was still helping with it. At that rate a block stays the newest for 32 s. If its pleas went unheard, it had to wait until enough spares happened to arrive.

**Fix.** A listener that has been short of the newest block for 0.8 s asks its links too. Over ten seeds the worst p99 fell from 3.9 to 2.2 s.

**What it cost.** Some copies on a channel that is carrying a slow stream.
