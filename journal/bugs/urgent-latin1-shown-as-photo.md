# An order with one Latin-1 accent was shown as a photo
- State: fixed
- Kind: wrong
- Case: `map/urgent-latin1-shown-as-photo`
- Found by: an independent tester (a model)
- Test: `TestTextThatIsNotUTF8IsStillRead` in `internal/api/livemap`

A node gives an update that is not UTF-8 in base64, and the map did not read that. It now takes such bytes for Windows-1252, unless they hold control characters. GeoJSON and MQTT payloads with such a letter were lost in the same way, and are read too.
