# A waiting file holds back a branch
- State: fixed
- Kind: hang
- Case: state/waiting-file-holds-back-a-branch
- Found by: an independent tester (a model)
- Test: `TestAPartThatWaitsForRoomHoldsUpNoRescue`

The same plan was put on both sides, and at the winner it waited behind a feed. An order that followed it on the branch had not come after 120 s.

**Cause.** A rescue waits while an equal offer does, and a part may wait for spare room for ever.

**Fix.** A part for which a rescue waits goes next, behind only urgent updates. The order came in 13 s. The stream loses the room that the recovered copy would have taken.
