# An SOS that a restarted post took at once had no call sign

- State: fixed
- Kind: wrong
- Case: `trace/sos-after-a-restart-loses-its-call-sign`
- Found by: a tester (a model)
- Test: `TestACallThatARestartedPostTakesAtOnceKeepsItsCallSign`

**How it showed.** With 30,000 subjects, all 12 calls that had waited for the post were published without call signs. `sos` listed enrolled names, and `read --sender` found none.

**Cause.** The calls arrive while the post is still reading its table, and it took "not read" for "has none".

**Fix.** A call still never waits. The post now marks its label, and readers fill the call sign in from the `roster/` updates before it: a node from those that the reader has passed or that its state has, and `read` from the whole record.
The list of calls and the alert give the caller's present call sign, whatever the label says. The same test shows that `crew` just after a restart now waits for the call signs, where it set another tablet off duty.

**What it cost.** The sender's name once more in such a label, and a second pass for a `read` that meets one. A reader on a plain tablet that starts after the change still gets only the enrolled name.
