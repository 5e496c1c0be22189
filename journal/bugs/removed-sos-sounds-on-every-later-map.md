# A removed SOS sounded on every later map
- State: fixed
- Kind: wrong
- Case: `tablet/removed-sos-sounds-on-every-later-map`
- Found by: a tester
- Test: `TestEveryMapEndsWithWhatStands` in `internal/api/livemap`

A removal hid only the mark. The alert never heard of it, nor of "We are safe". Both now ask [the judge](../one-judge-for-the-screens.md).
