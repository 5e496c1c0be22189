# A post listed an acknowledgement before it had saved it, and took it back after a restart
- State: fixed
- Kind: wrong
- Case: `history/dead-disk-takes-back-an-acknowledgement`
- Found by: a rerun of that case
- Test: `TestAnAcknowledgementIsListedOnlyOnceItIsSaved` in `internal/protocol/rollcall`

**How it showed.** The post listed a crew as having acknowledged. It was killed at once, and the tablet's disk died. It then listed the crew as having only received the order.

**Cause.** The list came from memory, and the save follows up to a second later. The case had passed only because the first save came at once. When the post began to save its own receipt of each order, that took the first turn.

**Fix.** An acknowledgement is listed only once a disk has it. Until then that tablet is listed as it was, and the list says that it is still being gathered.

**Cost.** An acknowledgement shows up to a second later.
