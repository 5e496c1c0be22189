# Under full load, a post that was away for a minute waited 21 minutes for its role

- State: fixed
- Kind: hang
- Case: the audit's story `takeover`, on seed 3802
- Found by: the audit
- Test: `TestAPostWithALongBacklogHasItsRoleBackUnderFullLoad`

**How it showed.** The post was frozen for 66 s while the load filled the cut. In the simulator the role went back 1,277 s after the thaw. Until then a program that knew only the first post's address could not publish.

**Cause.** A post asked for its role only once it had the whole log. It woke 21,500 packets behind, and a long backlog gets about 7% of a tablet's intake.

**Fix.** Where the stream takes over half of its intake, a post with a long backlog goes to the live stream, takes its role back, and [fetches the rest as the post](../leading-with-a-gap.md).
The role is now back 40 s after the thaw, with a pause of 1.4 s. The post has the whole log 100 s later, and the run keeps every promise.

**What it cost.** For those 100 s an update waits if its key may have been used in the gap, though the stand-in could have taken it.

**Ways that are no cure.** None was built.

- *Catching up faster.* The others are due 85% of 274 packets/s, which leaves the post 41 a second, or nearly nine minutes.
- *Passing offers on to the stand-in.* It would launder a theft, since a stolen post's updates would then be in an honest term.
- *Telling the client the stand-in's address.* Its API may listen only on loopback, and the client would send its token to an address that it was never given.
