# A revoked tablet could not be enrolled anew in its own folder

- State: fixed
- Kind: promise
- Case: `shift/found-tablet-cannot-be-enrolled-anew`
- Found by: a tester (a model)
- Test: `TestAFoundTabletIsEnrolledAnewInItsOwnFolder`

**How it showed.** The tablet said "enrol it anew", and `site install` refused its folder with no advice.

**Cause.** Any folder with another member's keys was refused.

**Fix.** The keys of a member that this site has revoked are replaced, a spare's included, and the log stays. Any other refusal says what to do.

**What it cost.** Nothing.
