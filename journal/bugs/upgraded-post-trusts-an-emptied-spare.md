# An upgraded post can use numbers again on the word of an emptied spare
- State: fixed
- Kind: wrong
- Case: `order2/upgraded-post-trusts-an-emptied-spare`
- Found by: an independent tester (a model)
- Test: `TestAPostGoesByThePanelThatAnEarlierReleaseSaved` in `internal/protocol/ledger`

**How it shows.** It takes several faults (on 89f110f the post and two tablets are off while the spare stands in; the spare's disk is emptied at the upgrade; those four start first). The tester saw this: the upgraded post opened a sure term and gave out number 2, with 11 in use. On folders of the new release it rightly waits. 89f110f alone has it too, but did not call the term sure. The changelog does advise upgrading "while the site is in one piece".

**Cause.** An old folder does not say which disk its rival had, so the post takes whichever answers.

**Fix.** No answer clears a rival whose disk is not known. The test used to demand that the post go on with the spare and two other tablets, which is this bug. It now demands the wait.

**Cost.** On a site with a spare, the post's first start after the upgrade needs all but one of its panel, every member, or `promote`.
