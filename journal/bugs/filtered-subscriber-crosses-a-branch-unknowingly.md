# A filtered subscriber crossed a branch with no notice
- State: fixed
- Kind: wrong
- Case: api/filtered-subscriber-crosses-a-branch-unknowingly
- Found by: a tester (a model)
- Test: `TestAFilteredSubscriberStopsAtABranchThatItPrintedAndDidNotSave`

`subscribe --urgent --cursor F >> out` was killed between printing an order and saving its place. After the split healed, `out` had the order twice.

`firstStray` looked only for another update under an announced number. With a filter the next update has a higher one.

Any update of another term now raises the question, while a write is in doubt. A rerun's shorter write no longer shrinks the announcement either. It cost nothing. See [who moves a reader's cursor](../who-moves-a-cursor.md).
