# A wide digit gave two tablets one call sign

- State: fixed
- Kind: wrong
- Case: `heard/wide-letters-give-a-call-sign-twice`
- Found by: a tester (a model)
- Test: `TestARefusedChangeOfCrewChangesNothing`

**How it showed.** "tablet-３" was accepted as a call sign while tablet-3 was on duty, and orders then went to both.

**Cause.** The check compared names by one key, and addressing by another.

**Fix.** The [directory](../one-directory-of-names.md) has one key, and enrolment now uses it too.

**What it cost.** A roster cannot add a name that differs from another only in the width of its letters.
