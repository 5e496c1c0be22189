# A removed SOS came back when a split healed
- State: fixed
- Kind: wrong
- Case: `tablet/removed-sos-comes-back-when-a-split-heals`
- Found by: a tester
- Test: `TestEveryMapEndsWithWhatStands` in `internal/api/livemap`

The tablet sent the SOS again in the winning term, which put it after its recovered removal. The removal now names the report, so [the judge](../one-judge-for-the-screens.md) compares no places.
