# On a small phone the dispatcher's buttons covered a call's third line

- State: fixed
- Kind: promise
- Case: `buttons-cover-a-calls-third-line`
- Found by: a tester (a model)
- Test: `TestTheButtonsOfACallWithAPlaceLeaveThreeLinesOfItInSight`

**How it showed.** At 360 by 640, the third line of an SOS could be read only by scrolling.

**Cause.** A call with a place has four buttons, which took two rows.

**Fix.** They are narrower on a phone, and fit one.

**What it cost.** Their letters are 14 px, and were 15. They are as high as before.
