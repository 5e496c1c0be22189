# A post that was stopped, and had damage on both sides of its mark, waited for promote
- State: fixed
- Kind: hang
- Case: `remains/post-with-a-hole-at-its-mark-waits-for-promote`
- Found by: a tester (a model)
- Test: `TestAPostThatHasStoppedGoesOnThoughItHasAHoleAtItsMark` in `internal/protocol/ledger`

**How it showed.** Six packets around the mark were damaged, and their only other holders were off. The restarted post still waited after 100 s.

**Cause.** A post saves its marks after they go out, so at a start it must assume that all its log may be marked. Where its marks really ended, and how many updates that was, was known only in memory.

**Fix.** The record keeps that place whenever the post stops marking for good: at a clean stop, and when it gives up a stalled term. It opens its next term there.

**What it cost.** Nothing. After a crash it still cannot know whether the absent tablets have delivered more, and waits for them or for `promote`.
