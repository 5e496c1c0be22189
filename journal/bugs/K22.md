# A post that was taken while it ran could add to the term that it was in
- State: fixed
- Kind: security
- Case: K22
- Found by: review
- Test: `TestWhatAThiefAddsToAKnownTermIsWithheld` and `TestAThiefsTailIsWithheldThoughAPostThatHadNotHeardRecoveredIt` in `internal/protocol/ledger`

**How it showed.** A thief went on publishing among two tablets that had not heard of the revocation. Those updates reached everybody in four ways: tablets took the thief's marks, the next post built on them, it recovered them, or a post that had not heard did.

**Cause.** A revocation named whole terms, so a known term had no end.

**Fix.** [The revocation's cutoff ends the term](../a-revocation-ends-its-term.md). No mark counts beyond it, and no post builds beyond it. A term that has done so unawares, or has recovered from the key unknown to the revoking node, is void, and its post opens another.
All that is stranded of a revoked key is withheld until `republish`, which names it by content.

**A wrong guess.** This was once called impossible, since the thief's updates cannot be told from the true tail of a lost post. They need not be: both wait for the operator.

**Cost.** The true tail of a revoked post now needs `republish`, and comes under new numbers. Tablets that had delivered the thief's updates keep serving them until the next post opens.
An earlier release's revocation ends no term, since sites may rest on what followed it, but what is stranded is withheld there too.
The cutoff is a count, so [older packets can still be signed again](revoked-key-signs-its-history-again.md).
