# A restarted `cot-in` sent no alert for as long as an overload lasted
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAWithheldOfferHoldsUpNoAlertAndOutwaitsALeaseButNotAnOverload` in `internal/api/bridge/cotin`

**How it showed.** Two bridges heard a group with more positions than the mesh carried. One was restarted, and the other got the lease. An alert that was then sent to the first was not published in 40 s. No release had this.

**Cause.** A bridge sent nothing while it withheld a saved offer. Those positions never appeared, since the other bridge had replaced its copies with newer ones, and no routine event is let go while the post has updates waiting.

**Fix.** A withheld offer holds up only its own lane, and the streams are ended only if one of them has it. It goes once no copy of any such offer has appeared for nine seconds, however busy the post is.

**Wrong turns.** At first everything still waited, but for only three seconds. In a load of restarts 43 markers then came twice, seemingly since the other bridge took the lease just as those offers went.

**Cost.** After a restart, routine events can wait nine seconds or more if another bridge has the lease.
