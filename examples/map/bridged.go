package main

import (
	"cmp"
	"encoding/json"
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
}

// contentOf reads GeoJSON, a Cursor on Target event, or a message from the MQTT bridge.
func contentOf(text string) (c content, drawn bool) {
	if features, ok := members(text); ok {
		return content{features: features}, true
	}
	if c, ok := eventContent(text); ok {
		return c, c.features != nil || c.doubted != ""
	}
	var message, reading object
	var topic, payload string
	if nesting([]byte(text)) > deepest || json.Unmarshal([]byte(text), &message) != nil || json.Unmarshal(message["topic"], &topic) != nil {
		return c, false
	}
	if features, ok := members(string(message["json"])); ok {
		return content{features: features}, true
	}
	_ = json.Unmarshal(message["text"], &payload) // it has either that or json
	c.words = topic + ": " + cmp.Or(payload, string(message["json"]), notText)
	_ = json.Unmarshal(message["json"], &reading) // anything but an object has no position
	lat, lon := reading.first("lat", "latitude"), reading.first("lon", "lng", "longitude")
	if lat == nil || lon == nil {
		return c, false
	}
	if reading["name"] == nil {
		reading["name"] = message["topic"]
	}
	c.features = newFeature(topic, reading, geometryOf("Point", []any{lon, lat}))
	return c, true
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
