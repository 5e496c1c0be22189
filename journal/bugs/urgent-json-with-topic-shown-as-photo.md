# An order in JSON with a `topic` was shown as a photo
- State: fixed
- Kind: wrong
- Case: `map/urgent-json-with-topic-shown-as-photo`
- Found by: an independent tester (a model)
- Test: `TestAnUrgentUpdateIsPutInWords` in `internal/api/livemap`

Any object with that member was taken for a message of the MQTT bridge, here with no payload. It must now have the bridge's form. Anything else is shown as it was written.
