# `file put` gave up at a working post, and never at one that was cut off
- State: fixed
- Kind: hang
- Case: state/put-never-gives-up, state/ninth-put-gives-up
- Found by: a tester (a model)
- Test: `TestAPutsPatienceIsForTimeWithNoWorkingPost`

With `--patience 10s` it was still waiting after 100 s at a post with no tablets. The ninth of ten puts gave up after a minute at a post that was busy with the others.

It inferred whether there was a working post from how its attempts ended, and looked only between them.

It now asks the nodes each second, beside the attempt, and gives up when none has accepted updates for that long. The post also ends an attempt that has been stuck since an objection, so the command says why it waits. See [which failures are final](../which-failures-are-final.md).

Cost: a request for the status each second.
