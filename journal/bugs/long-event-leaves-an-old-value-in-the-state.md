# A CoT event that grows past 32 KiB leaves its older value in the state

- State: open
- Kind: wrong
- Case: what is left of `remains/larger-message-leaves-an-old-value-in-the-state`
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/long-event-leaves-an-old-value-in-the-state.py`

**How it shows.** An outline grew from 20 to 40 KB, and `tidecast state` went on giving the smaller one as exact.

**Cause.** The bridge publishes it with no subject. [Only the MQTT bridge](larger-message-leaves-an-old-value-in-the-state.md) then replaces the value.
