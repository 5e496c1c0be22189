# A proof that was held up on its way looks fresh
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestAProofThatWasHeldUpOnItsWayDoesNotCount` in `internal/protocol/ledger/keep` (skips while it shows)

**How it shows.** By reading, and in its test: the post's proof waits at a paused relay, and the post loses that file meanwhile. The tablet with the last copy then deletes it.

**Cause.** A tablet dates a proof by its arrival. It can [notice its own pause](paused-tablet-sheds-on-an-old-proof.md), but not another's.

**Why it is open.** No rule can close the window, since a copy can be lost while any word of it travels. It could be narrowed, with a quick second question after the slow reading, timed from when it was asked.
A far tablet's round trip is itself seconds long, so that needs a limit that follows the distance. It was not tried.
