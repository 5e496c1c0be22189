# At a post that lacked old history, the dispatcher's screen could send nothing
- State: fixed
- Kind: hang
- Case: none
- Found by: a tester (a model), on real nodes
- Test: `TestTheDispatcherSendsAnOrderAtAPostThatLacksOldHistory` in `internal/api/livemap`, which has a mock post

**How it showed.** The post's index had never read some hole in its log. An order from the screen then waited 30 s, and said NOT SENT, which was true. `tidecast publish` worked.

**Cause.** Such a post takes no key that it does not know, unless it is told that the key is new. Each form has a key, and `POST /v1/updates` could not say that.

**Fix.** That route takes `new`. The map gives it for a key that its own run has drawn at random, until a try may have been taken.
An order's key is [drawn from its words](../drafts.md), so it may truly lie in the hole, and a screen that had dismissed the earlier order would not sound for it. So the post's status says `only_new_keys`, and the map then draws a random one.

**Cost.** At such a post, an order that the dispatcher has also tried at another screen can come twice, as two orders. Before, it could not be sent at all.
