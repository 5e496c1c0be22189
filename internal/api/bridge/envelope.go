package bridge

import (
	"bytes"
	"encoding/json"
	"unicode/utf8"

	"tidecast"
)

// envelope is a message as an update. Its payload can be had back byte for byte. One that would be too long
// as JSON follows a line of JSON as it is.
func envelope(topic string, payload []byte) []byte {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	add := func(before string, value any) {
		body.WriteString(before)
		_ = encoder.Encode(value) // text and bytes always encode
		body.Truncate(body.Len() - len("\n"))
	}
	add(`{"topic":`, topic)
	afterTopic := body.Len()
	switch {
	case !utf8.Valid(payload):
		add(`,"base64":`, payload)
	case bytes.HasPrefix(bytes.TrimSpace(payload), []byte("{")) && json.Valid(payload):
		body.WriteString(`,"json":`)
		body.Write(payload)
	default:
		add(`,"text":`, string(payload))
	}
	if body.Len() >= tidecast.MaxUpdate {
		body.Truncate(afterTopic)
		add(`,"bytes":`, len(payload))
		return append(append(body.Bytes(), "}\n"...), payload...)
	}
	return append(body.Bytes(), '}')
}
