# `crew` at a spare with an older roster changed the wrong tablet

- State: fixed
- Kind: wrong
- Case: `crew-at-a-spare-changes-the-replaced-tablet`
- Found by: a tester (a model)
- Test: `TestACallSignWhoseTabletIsRevokedOrUnlistedChangesNoOther`

**How it showed.** A tablet that was enrolled late took the call sign tablet-3, and a spare whose roster lacked it took over. `crew tablet-3 --off-duty` exited with 0, and changed the tablet that was enrolled as tablet-3.

**Cause.** The command made its directory from the listed members in good standing alone, so the call sign seemed to be nobody's.

**Fix.** A call sign [never falls back](revoked-call-sign-means-another-crew.md) to an enrolled name. The command's directory also has the revoked, and knows that it lacks members, so its refusal gives the true reason.

**What it cost.** Nothing.
