# A restarted post called its list complete, with a crew that had acknowledged listed as not having done so
- State: fixed
- Kind: wrong
- Case: the kept trial `95011699-seed-12`
- Found by: a developer (a model), in the simulator
- Test: `TestAnEarlierPostsReceiptDoesNotShowThatACrewHasNotAcknowledged` in `internal/protocol/rollcall`

**How it showed.** A post listed an acknowledgement, and lost power within a second. It came back with a list that lacked it and did not say `gathering`.

**Cause.** A list gathered only while somebody was missing. A saved receipt ends that, though it says nothing of what the crew did next.

**Fix.** A list gathers while any tablet has neither acknowledged nor answered this post.

**Cost.** After a change of post, a tablet that only received an order and is now off keeps its list `gathering`. The names are shown all the same, and `order status` waits at most 3 s.
