package geojson

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidecast/internal/api/cot"
)

// TakenOff follows the name of a feature that is removed.
const TakenOff = " has been taken off the map."

// Describe is what an update says in words, given its text. It is empty for a photo or the like.
func (c Content) Describe(text string) string {
	if c.Words != "" {
		return c.Words
	}
	var lines []string
	for _, raw := range c.Features {
		f, properties := open(raw)
		parts := append([]string{nameOf(f, properties)}, details(properties)...)
		if string(f["geometry"]) == "null" && (f["id"] != nil || len(properties) == 0) {
			lines = append(lines, strings.TrimSpace(parts[0]+TakenOff+" "+strings.Join(parts[1:], "; ")))
		} else {
			lines = append(lines, strings.Join(parts, "; "))
		}
	}
	return cmp.Or(strings.Join(lines, "\n"), strings.TrimSpace(text))
}

func open(raw json.RawMessage) (feature, properties Object) {
	_, _ = json.Unmarshal(raw, &feature), json.Unmarshal(feature["properties"], &properties) // what is missing is left out
	return feature, properties
}

func nameOf(feature, properties Object) string {
	return asText(cmp.Or(string(properties["name"]), string(feature["id"]), "A feature"))
}

func details(properties Object) (parts []string) {
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		if key != "name" && key != "color" {
			parts = append(parts, key+": "+asText(string(properties[key])))
		}
	}
	return parts
}

// asText takes the quotes off a JSON string, and leaves anything else as it is.
func asText(value string) string {
	_ = json.Unmarshal([]byte(value), &value)
	return value
}

// UsualColour is for a feature that names none, or none that is known here.
const UsualColour = 0x1e90ff

var colours = map[string]uint32{
	"red": 0xff0000, "orange": 0xffa500, "yellow": 0xffff00, "green": 0x008000, "blue": 0x0000ff, "purple": 0x800080,
	"brown": 0xa52a2a, "black": 0x010101, "gray": 0x808080, "grey": 0x808080, "white": 0xffffff,
}

func colourOf(name string) uint32 {
	digits, isHex := strings.CutPrefix(name, "#")
	if len(digits) == 3 {
		digits = string([]byte{digits[0], digits[0], digits[1], digits[1], digits[2], digits[2]})
	}
	if value, err := strconv.ParseUint(digits, 16, 24); err == nil && isHex {
		return uint32(value)
	}
	return cmp.Or(colours[strings.ToLower(name)], UsualColour)
}

// Marker is the feature as ATAK can draw it, less its uid and time. It has no path unless that is one point, line or area.
// An area's holes are left out.
func (f Feature) Marker() cot.Marker {
	feature, properties := open(f.JSON)
	m := cot.Marker{Name: fmt.Sprintf("%.200s", nameOf(feature, properties)), Remarks: strings.Join(details(properties), "; "), Colour: colourOf(asText(string(properties["color"])))}
	kind, _ := f.geometry["type"].(string)
	depth, known := shapes[kind]
	if !known {
		return m
	}
	positions := f.geometry["coordinates"].([]any)
	if strings.HasPrefix(kind, "Multi") && len(positions) > 1 {
		return m
	} else if len(depth) == 0 {
		positions = []any{positions}
	}
	for range len(depth) - 1 {
		positions = positions[0].([]any)
	}
	for _, position := range positions {
		m.Path = append(m.Path, cot.Point{Lat: position.([]any)[1].(float64), Lon: position.([]any)[0].(float64)})
	}
	return m
}
