# The audit killed a post before its index was saved, and expected it to know its keys
- State: fixed
- Kind: promise
- Case: the audit's `key-in-a-hole-after-a-restart`, which failed once on a busy machine
- Found by: review
- Test: that case; `TestAKeyInAHoleIsStillKnownAfterAPowerLoss` in `internal/protocol/ledger` covers the rule

**How it showed.** After its restart the post took no update under a new key, and said that it lacked old history.

**Cause.** The case damages some packets 4 s after the last update and kills the post, which must then know them from its index. But the post rests 50 times as long as a save took, so one save of 120 ms puts off the next beyond that.
The post was then right to refuse, since it had a hole that its index had never read. The failed run kept no times of saves. A build that rests 10 s fails in just the same way.

**Fix.** The case waits until it has seen the post save its index, and then goes on as before. It passes with that build too.

**Cost.** Three cases take about 4 s longer.
