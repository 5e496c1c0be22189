# A CoT event that grew past 32 KiB left its older value in the state

- State: fixed
- Kind: wrong
- Case: what was left of `remains/larger-message-leaves-an-old-value-in-the-state`
- Found by: a reader (a model) of the manual and the journal
- Test: `TestALongEventLeavesNoOlderValueInTheState`

**How it showed.** An outline grew from 20 to 40 KB, and `tidecast state` went on giving the smaller one as exact.

**Cause.** The bridge published it with no subject. [Only the MQTT bridge](larger-message-leaves-an-old-value-in-the-state.md) then replaced the value.

**Fix.** If the state may have a value for it, `cot-in` first publishes a short form of the event, with the same subject, type, place and times. Its remarks begin `Too long for the state`.
A line of text, as for MQTT, would have taken a standing alarm out of the state.

**What it cost.** One more short update for each such event. The bridge keeps the name of each `cot/` subject in memory.
