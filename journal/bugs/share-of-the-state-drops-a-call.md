# A member's share of the state could drop its call for help
- State: fixed
- Kind: loss
- Case: a tablet whose urgent subjects pass its 512 KiB of the state
- Found by: a reviewer (a model)
- Test: `TestAMembersShareGivesUpItsCallForHelpLast`

**How it showed.** By reading: past the share the post removed the oldest urgent subjects, and a standing SOS is often the oldest.

**Cause.** The post told reports apart only by their urgency.

**Fix.** Calls go last, so only the same member's later calls can push one out.

**What it cost.** The post parses a member's values when it is past its share.
