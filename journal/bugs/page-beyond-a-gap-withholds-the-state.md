# A page from beyond a gap kept a cut-off node from giving any exact state
- State: fixed
- Kind: hang
- Case: none
- Found by: the campaign's seed 9124, with reports forced on
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `page-beyond-a-gap.yaml`

A node held packets 0 to 1,727 and the page at 2,048 when the post died. Its table had taken the page, and so waited for packets that never came. Yet the node had all that an exact state at 1,728 needs.

It now makes a second table for a reader that takes only exact states. We did not take a watching reader back to that: a map would swap newer positions for older ones, just to be called exact.
So the simulator's reader, which watches, also asks for an exact state while its node is cut off. The checker is unchanged.
