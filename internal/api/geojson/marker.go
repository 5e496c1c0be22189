package geojson

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mazznoer/csscolorparser"

	"tidecast/internal/base/cot"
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
	return asText(cmp.Or(string(properties.first("name")), string(feature.first("id")), "A feature"))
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

// colourOf reads what the map's page does: any CSS colour, or hex digits with no #.
func colourOf(name string) uint32 {
	colour, err := csscolorparser.Parse(name)
	if err != nil {
		return UsualColour
	}
	red, green, blue, _ := colour.Clamp().RGBA255()
	return uint32(red)<<16 | uint32(green)<<8 | uint32(blue)
}

// Form is that of its Marker's event.
func (f Feature) Form() string {
	if kind, _ := f.geometry["type"].(string); strings.HasSuffix(kind, "Point") {
		return cot.MarkerForm
	}
	return cot.ShapeForm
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
