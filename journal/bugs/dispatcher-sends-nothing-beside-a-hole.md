# At a post that lacks old history, the dispatcher's screen can send nothing
- State: open
- Kind: hang
- Case: none
- Found by: a tester (a model), on real nodes
- Test: `TestTheDispatcherSendsAnOrderAtAPostThatLacksOldHistory` in `internal/api/livemap`, which skips while it shows, and has a mock post

**How it shows.** The post's index has never read some hole in its log. An order from the screen then waits 30 s, and says NOT SENT, which is true. `tidecast publish` works, and the post's status says how to end the wait.

**Cause.** Such a post takes no key that it does not know, unless it is told that the key is new. Each form has a key, and `POST /v1/updates` cannot say that.

**What a cure needs.** That route must take `new`, and the map must give it on the first try of a key that it drew at random. An order's key is [drawn from its words](../drafts.md), so it may truly lie in the hole, and a screen that had dismissed the earlier order would not sound for it.
So an order must fall back on a random key, and one that is tried at both the post and a spare could then come twice. It also needs an answer that tells this refusal from a takeover's.
