# Three trials with reports, failing disks and a promotion broke a promise
- State: fixed
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

With every node made to send reports, 3 of 200 seeds failed. We suspected their failing disks, which were not the cause.

In 9045 and 9075 a tablet's reports [changed order after a branch](reports-change-order-after-a-branch.md).

In 9090 the checker found two updates under one number, with no branch to allow it. There was a branch. A spare opened a sure term at number 66, at 7.6 s. The old post had been promoted too, and forced a term
at 10.1 s on top of its own unaccepted tail, numbers 66 to 215. Those were first delivered at 11.2 s, still under the first term's name. The spare's readers got notices, and its updates were recovered.
The checker dated a fork by when its two terms were first seen, and both came before the forced step.

We thought that a change of timing had then hidden it. In fact the checker had been mended for another seed, to date a term's tail by its delivery. The deliveries are the same byte for byte:
the old checker fails the new program's record, and the new one passes the old program's.
