# An SOS that was sent on a full disk could not be ended after a restart
- State: fixed
- Kind: wrong
- Case: `tablet/sos-sent-on-a-full-disk-cannot-be-ended`
- Found by: a tester
- Test: `TestACallIsSavedOnceTheDiskTakesIt` in `internal/api/livemap`

The map saved its messages only when one changed. A save that has failed is now tried again twice a second, and on exit.
