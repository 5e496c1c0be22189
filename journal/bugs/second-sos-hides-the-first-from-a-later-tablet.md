# A bare second SOS hid the first from a tablet that came later
- State: fixed
- Kind: promise
- Case: `heard/second-sos-hides-the-first-from-a-later-tablet`
- Found by: a tester (a model)
- Test: `TestACallStandsUntilItsEndWhateverElseIsSaid`, `TestOnlyItselfOrItsEndInTheStreamSettlesACall`

**How it showed.** "SOS: three on the roof, one injured" and then "SOS" went on one subject. A newcomer heard only the second, though the post listed both.

**Cause.** Heard reports had one slot for each subject. Any later urgent report took it, even "battery low".

**Fix.** A call has a slot of its own, which only its end empties. See [one answer to what a call is](../what-is-a-call.md).

**What it cost.** Each press of SOS now takes air time until the call ends or is published.
