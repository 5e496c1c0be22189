# A `promote` that was stuck on a hung disk deposed a later one
- State: fixed
- Kind: wrong
- Case: `room/stuck-promote-deposes-the-later-promotion`
- Found by: an independent tester (a model)
- Test: `TestACommandIsRepeatedOnlyIfItsProofWasTurnedAway` in `internal/api/client`

**How it showed.** `promote` at a spare whose disk had hung said nothing, so the operator promoted another. When the disk came back, the first spare took over for good.

**Cause.** The client tried again after any refusal if the node's challenge had changed, taking that for a race with another caller. But its own call had used the challenge up. So it sent the command 32 times, and each was a new promotion.

**Fix.** It tries again only after a 403, which says that the node has not acted. `republish` and `--forget-keys` share that code. In the case, the two spares still outbid each other a few times once the disk is back, and the later promotion then stands.

**Cost.** None.
