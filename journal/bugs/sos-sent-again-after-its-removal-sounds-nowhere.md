# An SOS that ATAK sends again after its removal does not sound at the post
- State: fixed
- Kind: promise
- Case: `screens2/sos-sent-again-after-its-removal-sounds-nowhere`
- Found by: an independent tester (a model)
- Test: `TestAnSOSThatIsSentAgainAfterItsRemovalIsUrgent` in `internal/api/bridge/cotout`

**How it shows.** It takes plain use. The tester saw this: the dispatcher removes an ATAK SOS, and the crew is told "Send it again if you still need help". It does, without cancelling first. The mark comes back, but the post's panel stays empty and silent.

**Cause.** Within two minutes, `cot-out` takes it for a beacon's repeat, and sends it as routine.

**Fix.** An alarm is no repeat while the post has its call removed.
