package livemap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"tidecast/internal/api/cot"
)

// content is what an update has for the map.
type content struct {
	features []json.RawMessage
	// doubted is the id of a feature whose place is no longer sure, and why says so in words.
	doubted, why string
	// words are what the page shows if the update is urgent, where its features or its text will not do.
	words string
	// alarm is the id of an emergency that the update raises, repeats or cancels.
	alarm string
	// event is the update, if it is Cursor on Target.
	event *cot.Event
	// envelope is set if the update is from the MQTT bridge.
	envelope *envelope
}

// envelope is what the MQTT bridge says of a message.
type envelope struct {
	// arrived is when the bridge read it, if later ones may have gone ahead by another bridge.
	arrived time.Time
}

// timing lets a reading that waited give way to those that came after it. It has no second clock, so all others keep their places.
func (e envelope) timing(published time.Time) cot.Timing {
	t := cot.Event{Arrived: e.arrived}.Timing(published, false)
	return cot.Timing{Arrived: t.Arrived, Held: t.Held}
}

// legible is the text in bytes that are not UTF-8, as older programs write accents. It is empty for a photo or the like.
func legible(raw []byte) string {
	if bytes.ContainsFunc(raw, func(r rune) bool { return r < ' ' && !strings.ContainsRune("\t\n\f\r", r) }) {
		return ""
	}
	return string(cot.ToUTF8(raw))
}

// contentOf reads GeoJSON, a Cursor on Target event, or a message from the MQTT bridge.
func contentOf(text string) (c content, drawn bool) {
	if features, ok := members(text); ok {
		return content{features: features}, true
	}
	if c, ok := eventContent(text); ok {
		return c, c.features != nil || c.doubted != ""
	}
	var stamps envelope
	topic, payload, ok := openEnvelope(text, &stamps)
	if !ok {
		return c, false
	}
	c.envelope = &stamps
	if c.features, ok = members(payload); ok {
		return c, true
	}
	c.words = topic + ": " + cmp.Or(payload, notText)
	var reading object
	if nesting([]byte(payload)) < deepest {
		_ = json.Unmarshal([]byte(payload), &reading) // anything but an object has no position
	}
	lat, lon := reading.first("lat", "latitude"), reading.first("lon", "lng", "longitude")
	if lat == nil || lon == nil {
		return c, false
	}
	if reading["name"] == nil {
		reading["name"], _ = json.Marshal(topic) // text always encodes
	}
	c.features = newFeature(topic, reading, geometryOf("Point", []any{lon, lat}))
	return c, true
}

// openEnvelope returns the text of a message from the MQTT bridge. Other objects with a topic are not taken for one.
func openEnvelope(text string, stamps *envelope) (topic, payload string, ok bool) {
	var message object
	decoder := json.NewDecoder(strings.NewReader(text))
	if decoder.Decode(&message) != nil || json.Unmarshal(message["topic"], &topic) != nil {
		return "", "", false
	}
	delete(message, "ahead")                                // a mark that one bridge leaves for another
	_ = json.Unmarshal(message["arrived"], &stamps.arrived) // most have none
	delete(message, "arrived")
	var raw []byte
	switch rest := text[decoder.InputOffset():]; {
	case message["json"] != nil:
		return topic, string(message["json"]), true
	case len(message) != 2:
	case message["bytes"] != nil:
		return topic, strings.TrimPrefix(rest, "\n"), true
	case json.Unmarshal(message["text"], &payload) == nil:
		return topic, payload, true
	case json.Unmarshal(message["base64"], &raw) == nil:
		return topic, legible(raw), true
	}
	return "", "", false
}

func (o object) first(keys ...string) json.RawMessage {
	for _, key := range keys {
		if o[key] != nil {
			return o[key]
		}
	}
	return nil
}

func geometryOf(kind string, coordinates any) any {
	return map[string]any{"type": kind, "coordinates": coordinates}
}

// newFeature returns a list of one.
func newFeature(id string, properties, geometry any) []json.RawMessage {
	text, _ := json.Marshal(map[string]any{"type": "Feature", "id": id, "properties": properties, "geometry": geometry}) // all were read from valid input
	return []json.RawMessage{text}
}
