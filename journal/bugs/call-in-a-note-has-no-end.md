# A crew could not end a call that it had made in words
- State: fixed
- Kind: wrong
- Case: S4
- Found by: a tester (a model)
- Test: `TestACrewEndsACallThatItMadeInANote`

**How it showed.** The note "Mayday, engine fire" went on ringing on new tablets after its crew had said that it was safe.

**Cause.** We are safe ended only the SOS button's calls, and was offered only after one.

**Fix.** It also ends each call in words that both the stream and the crew's clock put before it. The form offers it while such a call stands.

**What it cost.** Nothing.
