# The wait at the post started again at each retry
- State: fixed
- Kind: wrong
- Case: `record/post-wait-forgets-with-many-publishers`
- Found by: an independent tester (a model)
- Test: `TestTheOldestWaitIsKeptAmongManyPublishersAndInTheWaitingRoom` in `internal/protocol/publish`

**How it showed.** 300 requests had waited 20 to 40 s, and `post_wait_s` was under 5 in 35 of 40 looks.

**Cause.** Only 64 publishers were remembered between tries, and a retry in the waiting room counted from the retry.

**Fix.** 8,192 are remembered, and past that the oldest stay. A pipeline gives the first sending of what it has in the waiting room.

**Wrong turns.** Keeping only the oldest 64 is not enough: when those get in, the next oldest have been forgotten.

**Cost.** At most 32 MB of times, as before.
