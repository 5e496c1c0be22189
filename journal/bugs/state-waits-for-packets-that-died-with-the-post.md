# With the post down, the state waits for packets that nobody in reach has

- State: fixed
- Kind: promise
- Case: its test
- Found by: the campaign's seed 2305843009308695690
- Test: `TestWithThePostDownAStateWaitsOnlyForWhatIsInReach` in `internal/lab/sim`

A crowd had heard a mark of 561 packets, and held 512, when the post died. The other holders were beyond the post. `tidecast state` would have hung there until it returned. No state was wrong.

A node answered from what it held only if it was *cut off*. These had the post's own neighbours in reach, so they called the post *silent*, and waited.

To treat both alike would give a tablet that is still catching up an old state as exact. So a table that has stood still for 2 s beside a silent post searches for its next packet. If two searches find it nowhere, what the node holds must do.
