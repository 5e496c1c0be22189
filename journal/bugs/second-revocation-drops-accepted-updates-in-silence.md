# A second revocation took accepted updates out of the stream in silence
- State: fixed
- Kind: loss
- Case: `keys4/second-revocation-drops-accepted-updates-in-silence`
- Found by: an independent tester (a model)
- Test: `TestADismissalDoesNotCoverWhatASecondRevocationTakesOutOfTheStream` and `TestADismissalDoesNotCoverUpdatesThatTurnUpLater` in `internal/protocol/ledger`

**How it showed.** A stolen post was revoked at the new post, which kept 20 honest updates, and the operator dismissed the thief's 5. The revocation was then repeated among cut-off tablets that lacked the 20.
After the heal no node had them in its stream, and none warned. `republish` brought them back only with the thief's. It was a regression, from [the fix of K22](K22.md).

**Cause.** The least cutoff counts, so the second revocation withheld the 20. A dismissal named a whole term, so it hid them too. It likewise hid any later part of the term that turned up afterwards.

**Fix.** A dismissal names the span that was out of the stream when the operator listed it. Whatever is withheld outside that span gets a warning.
If it comes before the span, `republish` admits it alone, and the rest stays dismissed. If it comes after, the warning counts the dismissed updates too, and the operator rules on them all again.

**Why the least cutoff still counts.** The node with the greater one may have been listening to the thief. [The decision](../a-revocation-ends-its-term.md) has the options.

**Cost.** The 20 still leave the stream until `republish`, and come back under new numbers. A dismissal is 32 bytes longer, and must be repeated if more of its term turns up.
An earlier release's dismissal names no span. It covers its whole term until a revocation gives that key a final cutoff, and the warning then returns once.
