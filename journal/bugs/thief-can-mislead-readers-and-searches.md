# A stolen tablet can replay an old SOS, hide history, and lead a reader back to a void branch

- State: open
- Kind: security
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAReplayOfAnOldSOSIsNotShownWithNoPostAndNoState` in `internal/protocol/uplink/heard`, which skips while it shows

**How it shows.** The test shows the first of these. The others are by reading.

- With no post and no state, a node shows [a replayed SOS](../crews-hear-each-other.md#what-is-left) as waiting unless its own log has it. Replayed pieces also [spend that crew's ration](../down-a-height.md#what-is-left).
- Searches for history are not signed, so a liar can [hide holders](K4.md) beyond it.
- A thief that pushes the site's report clocks for long [leaves a newcomer's stamps behind](../one-stamp.md#what-is-left).
- [A flood of facts](../a-quota-of-facts.md) costs a new node minutes of computing.
- [A reader that has left a void branch](resume-leads-back-into-a-void-branch.md) can be led back by a tablet that has not heard.
