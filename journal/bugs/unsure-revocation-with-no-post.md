# After an unsure revocation, a thief's term stood if no post heard the word first
- State: fixed
- Kind: security
- Case: none
- Found by: review
- Test: `TestAnOperatorWhoIsSureEndsAThiefsTermThroughANodeThatHearsNobody` in `cmd/tidecast`

**How it showed.** A tablet goes out of touch, the post is started again and accepts updates among the others, and it is then revoked through that tablet. If it was stolen before that start, the thief's term stood.

**Cause.** Had it been stolen afterwards, every disk and message would be the same, and [those updates must stay](revoking-through-a-stale-tablet-undoes-accepted-updates.md). Only the operator knows which, and could not say.

**Fix.** `site revoke --sure` ends all that the node has not heard of, with `republish` as the way back. The command names the flag whenever its node is unsure.

**Cost.** With the flag, honest updates that the node had missed are withheld too. Without it the term still stands until a working post hears of the revocation.
