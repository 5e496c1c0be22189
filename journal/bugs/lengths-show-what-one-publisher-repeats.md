# Packet lengths show what one publisher's updates have in common
- State: open
- Kind: security
- Case: K26
- Found by: review
- Test: `TestNoLengthShowsWhetherAPublisherRepeatsItself` in `internal/base/packet`

[Publishers no longer shrink against each other](lengths-on-the-air-give-away-a-code.md). Within one, an update that repeats an earlier one takes less room, and that is all that compression is. Any padding that hid it
would give back what it saves. The manual says so, and `--no-compression` is for a site that wants the other choice.

**Why it is open.** A second reader did not find it shown that no fix is possible. Padding or no compression would end it, at a cost in speed.
