# A publisher was answered `unknown` for good, after the post had dropped its unaccepted tail
- State: fixed
- Kind: hang
- Case: trial 920039
- Found by: the campaign
- Test: `TestABreakEndsWhenTheUpdateThatMadeItLeavesTheLog` in `internal/protocol/ledger/repeat`; `TestAnEarlierCounterStaysBehindALaterOneOnlyWhileThatWaits` in `internal/protocol/ledger/offers`

**How it showed.** Once [its doubts were mended](failed-reads-leave-a-post-in-doubt.md), the post opened its term before its unread tail. It then told the publisher that update 195 was in a damaged part of the log, though the log had no hole.
A publisher that passed over those updates, as the answer allows, would never have had them published.

**Cause.** The index notes a counter from which a publisher has gone on with the one before unknown, and all earlier counters then count as taken. Every other entry is a hint, which the log must confirm. This one was believed,
even after its update had been dropped or stranded. It was also made when an offer joined the queue, and stayed if that offer was then refused.

**Fix.** Such an entry counts only while the log has that update, or a hole where it lay. While the update is still in the queue, the desk itself holds back earlier counters.

**Cost.** One more block is read for an offer that lies before such a counter.
