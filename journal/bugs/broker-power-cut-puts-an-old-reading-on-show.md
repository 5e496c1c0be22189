# A broker's power cut put an old reading back on show
- State: fixed
- Kind: wrong
- Case: `brokers/broker-power-cut-puts-an-old-reading-on-show`
- Found by: a tester (a model)
- Test: `TestOnlyACopyThatWasSeenBeforeIsKeptFromTheState`

**How it showed.** A boat went back to its earlier position, in the state and in ATAK.

**Cause.** The second copy was marked, but had its subject like any reading.

**Fix.** The bridge remembers what each packet id last brought. A doubted copy that equals that has no subject, and says when the first arrived. See [the design](../shown-to-be-new.md).
