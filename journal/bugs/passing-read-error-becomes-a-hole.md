# A read error of a moment became a hole until the next restart
- State: fixed
- Kind: promise
- Case: `storage/passing-read-error-becomes-a-hole`
- Found by: an independent tester (a model)
- Test: `TestWhatCannotBeReadIsNotHeldAndComesBack` in `internal/protocol/store`

**How it showed.** 90 s after the disk had recovered, the post still lacked 16,384 packets that its file held whole.

**Cause.** Only branches ever read a lost packet again.

**Fix.** Every log does, in jobs of 1,024 packets that take turns with writes. A pass follows each second while the disk gives errors, and each 10 s for plain damage.
