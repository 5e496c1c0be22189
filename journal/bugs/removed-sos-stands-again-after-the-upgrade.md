# Calls that the fifth release had removed stood again after an upgrade
- State: fixed
- Kind: wrong
- Case: `releases/removed-sos-stands-again-after-the-upgrade`
- Found by: a tester (a model)
- Test: `TestACallThatTheFifthReleaseRemovedStaysRemoved`

**How it showed.** `tidecast sos` listed both, and a new map rang for the typed one.

**Cause.** That release removed a report by a feature with no label, which a reader of ends passed over. It also gave typed words another id than today's.

**Fix.** Such a feature counts as an end in an earlier release's log, and the picture looks for a deletion under the former id.

**What it cost.** Nothing.
