# Revoking a call sign shut out the honest tablet, and left the stolen one in

- State: fixed
- Kind: security
- Case: `releases/revoking-a-call-sign-shuts-out-the-wrong-tablet`
- Found by: a tester (a model)
- Test: `TestRevokingNeverGuessesWhichTabletANameMeans`

**How it showed.** Spare 2 had taken the call sign Boat 5, and was stolen. `site revoke "Boat 5"` succeeded, and ended the tablet that had been enrolled as Boat 5.

**Cause.** The command went by enrolled names. Only the post told it of call signs, and a clash got a remark while the revocation went ahead.

**Fix.** Before it signs anything, the command reads `roster/` from the state of whichever node it uses. It refuses a call sign, and an enrolled name that is another's call sign.
In a site that uses call signs it also refuses any plain name while the node's state is partial or out of touch. The refusal gives the exact forms, `"Boat 5 [Spare 2]"` or `"[Spare 2]"`, which need no state.

**What it cost.** The node reads its state first. A node that has been cut off since before the site's first call sign knows of none, and still takes a plain name as the enrolled one.
