# A restarted `cot-in` sent no alert for as long as an overload lasted
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnOverloadKeepsNoWithheldOfferFromGoing` in `internal/api/bridge`

**How it showed.** Two bridges heard a group with more positions than the mesh carried. One was restarted, and the other got the lease. An alert that was then sent to the first was not published in 40 s. No release had this.

**Cause.** A bridge sends nothing while it withholds a saved offer. Those positions never appeared, since the other bridge had replaced its copies with newer ones, and no routine event is let go while the post has updates waiting.

**Fix.** An offer waits only as long as an urgent event does, which is three seconds. It was at the head of the backlog, so a bridge that had it too has published it first.

**Cost.** If the other bridge takes the lease in just that moment, both can publish those few offers that had not reached the post.
