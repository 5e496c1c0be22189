# A `republish` that was refused was sent again, and overruled a `--dismiss`
- State: fixed
- Kind: security
- Case: `rulings2/dismiss-is-undone-by-a-waiting-republish`
- Found by: an independent tester (a model)
- Test: `TestACommandIsRepeatedOnlyIfItsProofWasTurnedAway` in `internal/api/client`

**How it showed.** `--dismiss` was run while `republish` was copying. The waiting command then exited 0, and all 1,500 updates were published.

**Cause.** The node refused it, but the client tried again after any refusal if the challenge had changed, which its own request had seen to. The new request had heard of the dismissal.

**Fix.** The client tries again only if its proof was refused.

**Cost.** None.
