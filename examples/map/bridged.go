package main

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"tidecast/internal/api/cot"
)

// featuresOf returns what an update draws: GeoJSON, a Cursor on Target event, or a message from the MQTT bridge.
func featuresOf(text string) ([]json.RawMessage, bool) {
	if features, ok := members(text); ok {
		return features, true
	}
	if event, err := cot.Parse([]byte(text)); err == nil {
		return []json.RawMessage{eventFeature(event)}, !event.IsControl()
	}
	var message, reading object
	var topic string
	if nesting([]byte(text)) > deepest || json.Unmarshal([]byte(text), &message) != nil ||
		json.Unmarshal(message["topic"], &topic) != nil || json.Unmarshal(message["json"], &reading) != nil {
		return nil, false
	}
	if features, ok := members(string(message["json"])); ok {
		return features, true
	}
	lat, lon := reading.first("lat", "latitude"), reading.first("lon", "lng", "longitude")
	if lat == nil || lon == nil {
		return nil, false
	}
	if reading["name"] == nil {
		reading["name"] = message["topic"]
	}
	return []json.RawMessage{newFeature(topic, reading, pointAt(lon, lat))}, true
}

func (o object) first(keys ...string) json.RawMessage {
	for _, key := range keys {
		if o[key] != nil {
			return o[key]
		}
	}
	return nil
}

func eventFeature(e cot.Event) json.RawMessage {
	if e.Deletes != "" {
		return newFeature(e.Deletes, nil, nil)
	}
	properties := map[string]string{"name": cmp.Or(e.Callsign, e.UID), "type": e.Type, "stale": e.Stale.Format(time.RFC3339)}
	if remarks := strings.TrimSpace(e.Remarks); remarks != "" {
		properties["remarks"] = remarks
	}
	return newFeature(e.UID, properties, pointAt(e.Lon, e.Lat))
}

func pointAt(lon, lat any) any {
	return map[string]any{"type": "Point", "coordinates": []any{lon, lat}}
}

func newFeature(id string, properties, geometry any) json.RawMessage {
	text, _ := json.Marshal(map[string]any{"type": "Feature", "id": id, "properties": properties, "geometry": geometry}) // all were read from valid input
	return text
}
