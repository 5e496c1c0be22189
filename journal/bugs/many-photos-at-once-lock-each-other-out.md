# Photos that came together waited for each other
- State: fixed
- Kind: promise
- Case: `programs/many-photos-at-once-lock-each-other-out`
- Found by: a tester (a model)
- Test: `TestManyPhotosAtOnceAllGetIn`

**How it showed.** Of 250 commands that each published 1 MB, 47 to 65 failed. Nothing was accepted for 39 s.

**Cause.** Each stream took memory as its bytes came. Once the starts of photos filled the budget, none could finish.

**Fix.** Parts of large updates may fill only half of the budget. Past that, a stream waits for room for a whole update, and then never waits again. The case takes 22 s, where the line needs 20.

**What it cost.** While the budget is over half full, a large update counts as 1.5 MiB until its end has come.
