# A revoked tablet's call sign meant the crew that was enrolled under that name

- State: fixed
- Kind: wrong
- Case: `revoked-call-sign-means-another-crew`
- Found by: a tester (a model)
- Test: `TestTheCallSignOfARevokedMemberMeansNoOther`

**How it showed.** tablet-2 became Heron, and another tablet took the call sign tablet-2 and was then revoked. An order to tablet-2 rang on Heron, and `crew tablet-2 --off-duty` set Heron off duty.

**Cause.** The directory went on to the enrolled names whenever no holder of a call sign was in good standing.

**Fix.** A name that has been given as a call sign never falls back. The refusal says that its tablet is revoked, and how to write the other.

**What it cost.** Until that call sign is given again, the tablet that was enrolled under it needs its own call sign, or brackets.
