package geojson

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidecast/internal/base/cot"
)

// NotText stands for a photo or the like.
const NotText = "It is a photo, or some other file that the map cannot show."

const (
	cleared   = "This topic has been cleared."
	mayRepeat = "THIS MAY BE AN OLD MESSAGE, SENT AGAIN."
)

// Content is what an update has to draw.
type Content struct {
	Features []json.RawMessage
	// Words are what it says, where its features or its text will not do.
	Words string
	// Envelope is set if the update is from the MQTT bridge.
	Envelope *Envelope
	// Unplaced is the topic of such a message, if no position can be read in it. It outdates the point that has that id.
	Unplaced string
}

// Envelope is what the MQTT bridge says of a message.
type Envelope struct {
	// Arrived is when the bridge read it, if later ones may have gone ahead by another bridge.
	Arrived time.Time
	// MayRepeat says that it may have been published before. Its words, or each of its features, then say so too.
	MayRepeat bool
	topic     string
	// IsCollection says that the message lists all of its topic's features.
	IsCollection bool
}

// NameByTopic gives features that have no id their topic's, so that its next message moves them. It is for routine
// messages only, since each urgent one may be another call for help.
func (e *Envelope) NameByTopic(features []json.RawMessage) {
	for i, raw := range features {
		var f Object
		if json.Unmarshal(raw, &f) != nil || f == nil || f.first("id") != nil {
			continue
		}
		id := e.topic
		if e.IsCollection {
			id = fmt.Sprint(id, "#", i+1)
		}
		if len(id) > longestID {
			id = fmt.Sprintf("%.16x", sha256.Sum256([]byte(id)))
		}
		if string(f["geometry"]) == "null" { // with no id that is no removal, but a reading with no place
			delete(f, "geometry")
		}
		f["id"], _ = json.Marshal(id)    // text always encodes
		features[i], _ = json.Marshal(f) // it was read from JSON
	}
}

// Legible is the text in some bytes, even if they are not UTF-8, as when older programs write accents. It is empty for a photo or the like.
func Legible(raw []byte) string {
	raw, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), raw) // it replaces what it cannot decode
	if raw = bytes.TrimRight(raw, "\x00"); bytes.IndexByte(raw, 0) >= 0 {
		return ""
	}
	// Pasted text has a stray control character or two. In compressed data one byte in ten is one.
	const fewStrays, lettersToAStray = 2, 20
	strays := 0
	text := strings.Map(func(r rune) rune {
		if r == '\v' {
			return '\n'
		} else if r < ' ' && !strings.ContainsRune("\t\n\f\r", r) {
			strays++
			return ' '
		}
		return r
	}, string(cot.ToUTF8(raw)))
	if strays > min(fewStrays+len(raw)/lettersToAStray, len(raw)/4) {
		return ""
	}
	return text
}

// Read reads GeoJSON, or a message from the MQTT bridge.
func Read(text string) (c Content, drawn bool) {
	if features, _, ok := members(text); ok {
		return Content{Features: features}, true
	}
	var stamps Envelope
	topic, payload, ok := openEnvelope(text, &stamps)
	if !ok {
		return c, false
	}
	c.Envelope, stamps.topic = &stamps, topic
	if drawn = c.readPayload(topic, payload); stamps.MayRepeat {
		c.warn(mayRepeat)
	}
	return c, drawn
}

func (c *Content) warn(warning string) {
	if c.Words != "" {
		c.Words = warning + " " + c.Words
	}
	for i, raw := range c.Features {
		feature, properties := open(raw)
		if properties == nil {
			properties = Object{}
		}
		if feature != nil {
			properties["WARNING"], _ = json.Marshal(warning)    // text always encodes
			feature["properties"], _ = json.Marshal(properties) // they were read from JSON
			c.Features[i], _ = json.Marshal(feature)
		}
	}
}

func (c *Content) readPayload(topic, payload string) (drawn bool) {
	if c.Features, c.Envelope.IsCollection, drawn = members(payload); drawn {
		return true
	}
	c.Words = topic + ": " + cmp.Or(payload, cleared)
	var reading Object
	if nesting([]byte(payload)) < Deepest {
		_ = json.Unmarshal([]byte(strict(payload)), &reading) // anything but an object has no position
	}
	lat, lon := degrees(reading.first("lat", "latitude")), degrees(reading.first("lon", "lng", "longitude"))
	if lat == nil || lon == nil {
		c.Unplaced = topic
		return false
	}
	if reading.first("name") == nil {
		reading["name"], _ = json.Marshal(topic) // text always encodes
	}
	c.Features = NewFeature(topic, reading, GeometryOf("Point", []any{lon, lat}))
	return true
}

// openEnvelope returns the text of a message from the MQTT bridge. Other objects with a topic are not taken for one.
func openEnvelope(text string, stamps *Envelope) (topic, payload string, ok bool) {
	var message Object
	decoder := json.NewDecoder(strings.NewReader(text))
	if decoder.Decode(&message) != nil || json.Unmarshal(message["topic"], &topic) != nil {
		return "", "", false
	}
	delete(message, "ahead")                                // a mark that one bridge leaves for another
	_ = json.Unmarshal(message["arrived"], &stamps.Arrived) // most have none
	delete(message, "arrived")
	stamps.MayRepeat = string(message["may_repeat"]) == "true"
	delete(message, "may_repeat")
	var raw []byte
	switch rest := text[decoder.InputOffset():]; {
	case message["json"] != nil:
		return topic, string(message["json"]), true
	case len(message) != 2:
	case message["bytes"] != nil:
		return topic, cmp.Or(strings.TrimPrefix(rest, "\n"), NotText), true
	case json.Unmarshal(message["text"], &payload) == nil:
		return topic, payload, true
	case json.Unmarshal(message["base64"], &raw) == nil:
		return topic, cmp.Or(Legible(raw), NotText), true
	}
	return "", "", false
}

func (o Object) first(keys ...string) json.RawMessage {
	for _, key := range keys {
		if o[key] != nil && string(o[key]) != "null" {
			return o[key]
		}
	}
	return nil
}

func GeometryOf(kind string, coordinates any) any {
	return map[string]any{"type": kind, "coordinates": coordinates}
}

// NewFeature returns a list of one.
func NewFeature(id string, properties, geometry any) []json.RawMessage {
	text, _ := json.Marshal(map[string]any{"type": "Feature", "id": id, "properties": properties, "geometry": geometry}) // all were read from valid input
	return []json.RawMessage{text}
}
