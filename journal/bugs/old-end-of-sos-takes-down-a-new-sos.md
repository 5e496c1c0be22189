# An old "We are safe" took down a new SOS
- State: fixed
- Kind: wrong
- Case: `tablet/old-end-of-sos-takes-down-a-new-sos`
- Found by: a tester
- Test: `TestEveryMapEndsWithWhatStands` in `internal/api/livemap`

An urgent report was shown until the state was next exact, but a watch says nothing when nothing changes. Now [the judge](../one-judge-for-the-screens.md) believes no early all-clear that was sent before the SOS, and asks the node about any report that the watch has passed over in silence.
