# An SOS over HTTP went as routine, and the next status replaced it
- State: fixed
- Kind: loss
- Case: `heard/sos-over-http-goes-as-routine-and-is-dropped`
- Found by: a tester (a model)
- Test: `TestACallAndItsEndGoAsUrgentUnaskedAndNothingReplacesThem`, `TestEachFormOfACallAndOfItsEndIsKnown`, `TestAnOutboxThatIsFullOfChatterTakesACall`

**How it showed.** Out of reach, a program queued "SOS: taking water" on the subject `status`, and then "engine off". Only the second was ever published.

**Cause.** The command made such words urgent before it called the node. The node, which every entrance goes through, knew nothing of calls.

**Fix.** The outbox asks [one answer to what a call is](../what-is-a-call.md), and makes a call or its end urgent. It also takes one when other urgent reports have filled it.

**What it cost.** A report that starts with `<` or `{` is searched for eight signs, and parsed if it has one.
