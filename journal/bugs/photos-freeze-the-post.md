# The post searched a photo once for each of its packets
- State: fixed
- Kind: promise
- Case: none
- Found by: a tester (a model)
- Test: `TestALongBodyIsSearchedOnceAndNotForEachOfItsPieces`

**How it showed.** Of 40 photos of 1 MB that were sent at once, 12 were accepted, and an order waited over 2 s. The seventh release took all 40, and an order waited 0.1 s. `programs/many-photos-at-once-lock-each-other-out` failed again, which we first put down to a busy machine.

**Cause.** The search for the removal of a call, which was new, read the whole body for every piece, on the loop. That was 86% of the post's time.

**Fix.** The body is searched with its first piece, and the ticket keeps the answer.

**What it cost.** Nothing.
