# A tablet far from the post never got leave to shed
- State: fixed
- Kind: promise
- Case: `storage/far-tablet-never-gets-leave-to-shed`
- Found by: an independent tester (a model)
- Test: `TestAFarTabletGetsLeaveToShed` in `internal/protocol/ledger/keep`

**How it showed.** With a round trip of 2 s to the post, a tablet said that it had the last copy, and stopped storing.

**Cause.** It asked afresh every 1.3 s, and took only an answer to its latest question.

**Fix.** Any answer or proof since it first asked will do. A proof lapses 10 s after it has come.
