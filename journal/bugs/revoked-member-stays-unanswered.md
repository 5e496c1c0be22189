# A lost post stays `Unanswered` after it is revoked

- State: fixed
- Kind: wrong
- Case: none
- Found by: a reader who followed the runbook
- Test: `TestARevokedMemberIsNoLongerUnanswered`

The list of those that a promotion went without was fixed when the term opened. A member that was revoked later stayed on it until the next term, and the runbook
has the operator wait for that list to empty. The status now leaves revoked members out, as the next opening would.
