# Revoking through a tablet that had been off took accepted updates out of the stream
- State: fixed
- Kind: loss
- Case: `operator/revoking-through-a-stale-tablet-undoes-accepted-updates`, X12
- Found by: an independent tester (a model)
- Test: `TestANodeThatHearsNobodyEndsNoTermOfAFormerPost` in `cmd/tidecast`

The tablet had missed the post's rebuilding. The command trusted it because its post was the one being revoked, and 100 updates were withheld with no notice.

A node is now trusted about a former post only if it hears a post, or was current in this life and still has two links. Otherwise the revocation is *unsure*: the key's other terms
may be followed, but are never recovered unasked. A second run at a better node replaces it. The manual and `--help` now agree on where each command may be run.

Trusting no node that hears no post was simpler. But a stolen post is always silent, so that would let its thief take over in the usual case.

Cost: after an unsure revocation, a thief's term that is the newest stands, unless the command is run again before it spreads. The command says so.
