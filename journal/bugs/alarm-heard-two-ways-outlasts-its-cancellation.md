# An alarm that is also heard through `cot-in` shows twice, and outlasts its cancellation

- State: open
- Kind: wrong
- Case: `sos-heard-by-multicast-too-is-never-cleared`
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/alarm-heard-two-ways-outlasts-its-cancellation.py`

**How it shows.** The post's copy stays, with the remark that the crew says it is over.

**Cause.** A stolen tablet could claim any device, so only the dispatcher may join the two.
