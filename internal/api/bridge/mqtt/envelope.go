package mqtt

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"time"
	"unicode/utf8"

	"tidecast/internal/api/bridge"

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

// withArrival is for a message at QoS 0. No successor is sent that again, so it may follow that one's newer readings into the stream.
// It is added at once, since an update cannot change after a post may have had it.
func withArrival(envelope []byte, arrived time.Time) []byte {
	end := len(envelope) - 1
	stamped := fmt.Appendf(envelope[:end:end], `,"arrived":%q}`, arrived.UTC().Format("2006-01-02T15:04:05.000Z"))
	if !canBeMarked(envelope) || !isAllJSON(envelope) || len(stamped) > tidecast.MaxUpdate {
		return envelope
	}
	return stamped
}

var topicField = regexp.MustCompile(`^\{"topic":"(?:[^"\\]|\\.)*"`)

func canBeMarked(envelope []byte) bool { return len(envelope)+bridge.MarkSize <= tidecast.MaxUpdate }

func isAllJSON(envelope []byte) bool {
	return !bytes.HasPrefix(envelope[len(topicField.Find(envelope)):], []byte(`,"bytes":`))
}

// labelOf names an envelope by its topic. One whose mark fits no other delivery is an event, so readers get it once though two sides of a split publish it.
func labelOf(envelope []byte) tidecast.Label {
	var topic string
	if json.Unmarshal(bytes.TrimPrefix(topicField.Find(envelope), []byte(`{"topic":`)), &topic) != nil {
		return tidecast.Label{}
	}
	label := tidecast.Label{Subject: "mqtt/" + topic}
	if _, mark := bridge.WithoutMark(envelope); mark != 0 && !isWitnessedMark(mark) {
		label.Trailer = len("}")
	}
	return label
}
