# A CoT event that grows past 32 KiB leaves its older value in the state

- State: open
- Kind: wrong
- Case: what is left of `remains/larger-message-leaves-an-old-value-in-the-state`
- Found by: a reader (a model) of the manual and the journal
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** The bridge publishes it with no subject. [Only the MQTT bridge](larger-message-leaves-an-old-value-in-the-state.md) then replaces the value.
