# A rebuilt post missed late tablets that no earlier member had heard of
- State: fixed
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestARebuiltPostKnowsOfEveryTabletThatHasBeenAWitness` and `TestLateTabletsAreNoWitnessesUntilAnEarlierOneKnowsOfThem` in `internal/protocol/ledger`

**How it showed.** Two tablets were enrolled on a running site while all the others were away, and the post went on with those two. It was then rebuilt from older keys. Every member that it knew of answered, so it gave out numbers that only the late tablets held.

**Cause.** Nobody on the old roster had heard of them. We had [held that no fix was possible](old-roster-among-tablets-that-have-not-heard.md), and a second reader named this one.

**Fix.** A late tablet's receipts count only once an earlier member, other than the post, has saved the new count. That member says so in a signed fact, a `Welcome`. A post with any older roster waits for that member, and so learns of the rest.
"Earlier" starts from the lowest count that a post or spare has told, and grows with each welcome. If every earlier member is revoked, nobody is asked.

| not taken | why |
| --- | --- |
| A rebuilt post always needs `promote` | Every emptied disk would pay, on sites that never enrol anybody. |
| Every earlier tablet signs a welcome | Each node keeps every fact for good. The post's witnesses take turns, and the others wait 2 s or more. |
| Forget the welcome of a member that is later revoked | Revoking one lost tablet could stop a site. |

**Cost.** A post that has only late tablets in reach accepts nothing until one earlier member has been in reach since their enrolment, or until `promote`. It says so. The upgrade [keeps the witnesses that a post had](upgrade-disowns-late-tablets.md).
Each enrolment adds a fact, or a few.
