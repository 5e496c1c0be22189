// Package geojson reads the features in an update, as the map and ATAK show them.
package geojson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// Deepest is how far an update's JSON may nest. Without a limit, one could be read here and yet be
	// too deep to read back from the saved map.
	Deepest   = 64
	longestID = 256
)

// Object is a JSON object. A struct would take a member named "ID" for "id".
type Object map[string]json.RawMessage

func (o Object) Kind() (kind string) {
	_ = json.Unmarshal(o["type"], &kind) // anything but a string is no kind
	return kind
}

// Feature is one GeoJSON Feature that has been checked.
type Feature struct {
	Key     string // empty where it has no id
	Removes bool   // its geometry is null
	Unfixed bool   // it gives no place: its geometry is wrong, or only at 0, 0, as devices send when they do not know where they are
	JSON    json.RawMessage

	geometry map[string]any
}

// ID is empty where it has none.
func (f Feature) ID() string { return strings.TrimPrefix(f.Key, KeyOf("")) }

// ErrNoFix is why one that is Unfixed cannot be drawn.
var ErrNoFix = errors.New("it is at 0, 0, as from a device with no GPS fix")

// members returns the features of a Feature or FeatureCollection, and false for any other text.
func members(text string) (features []json.RawMessage, isCollection, ok bool) {
	raw := []byte(strict(text))
	var whole Object
	if nesting(raw) > Deepest || json.Unmarshal(raw, &whole) != nil {
		return nil, false, false
	}
	if whole.Kind() == "Feature" {
		return []json.RawMessage{raw}, false, true
	}
	ok = whole.Kind() == "FeatureCollection" && json.Unmarshal(whole["features"], &features) == nil
	return features, ok, ok
}

func nesting(text []byte) (most int) {
	depth, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			depth++
			most = max(most, depth)
		case c == ']' || c == '}':
			depth--
		}
	}
	return most
}

// Parse keeps the members that the page uses. Where only the geometry is wrong, the feature comes with the error, as Unfixed.
func Parse(raw json.RawMessage) (f Feature, err error) {
	var o Object
	var geometry any
	_ = json.Unmarshal(raw, &o) // anything but an object has no geometry
	if f.Key, err = keyOf(o["id"]); err != nil {
		return f, err
	}
	unplaced := Feature{Key: f.Key, Unfixed: true}
	if json.Unmarshal(o["geometry"], &geometry) != nil {
		return unplaced, errors.New("it has no geometry that can be read")
	}
	if f.Removes = geometry == nil; !f.Removes {
		if err := checkGeometry(geometry); err != nil {
			return unplaced, err
		}
		fixed, changed := withoutUnfixed(geometry)
		f.geometry, _ = fixed.(map[string]any)
		if f.Unfixed = fixed == nil; changed && !f.Unfixed {
			o["geometry"], _ = json.Marshal(fixed) // it was read from JSON
		}
	}
	f.JSON = []byte(`{"type":"Feature"`)
	if f.Key != "" {
		f.JSON = fmt.Appendf(f.JSON, `,"id":%s`, o["id"])
	}
	if !f.Removes && bytes.HasPrefix(o["properties"], []byte("{")) {
		f.JSON = fmt.Appendf(f.JSON, `,"properties":%s`, o["properties"])
	}
	f.JSON = fmt.Appendf(f.JSON, `,"geometry":%s}`, o["geometry"])
	return f, nil
}

// keyOf is the same however an id is written: with accents escaped or not, and as 7, 7.0 or "7".
func keyOf(id json.RawMessage) (string, error) {
	var value any
	if id != nil && json.Unmarshal(id, &value) != nil {
		return "", errors.New("its id is too large a number")
	}
	var text string
	switch value := value.(type) {
	case nil:
		return "", nil
	case string:
		text = value
	case float64:
		if text = string(id); math.Abs(value) < 1<<53 { // past that, floats would merge different ids
			text = strconv.FormatFloat(value, 'f', -1, 64)
		}
	default:
		return "", errors.New("its id is neither text nor a number")
	}
	if len(text) > longestID {
		return "", fmt.Errorf("its id is longer than %d bytes", longestID)
	}
	return KeyOf(text), nil
}

func KeyOf(id string) string { return "id " + id }

// withoutUnfixed takes the points at 0, 0 out of a geometry that has been checked. It returns nil if nothing is left.
func withoutUnfixed(value any) (fixed any, changed bool) {
	geometry := value.(map[string]any)
	isZero := func(position any) bool { return position.([]any)[0] == 0.0 && position.([]any)[1] == 0.0 }
	var left []any
	switch geometry["type"] {
	case "Point":
		if changed = isZero(geometry["coordinates"]); !changed {
			return geometry, false
		}
	case "MultiPoint":
		points := geometry["coordinates"].([]any)
		left = slices.DeleteFunc(points, isZero)
		geometry["coordinates"], changed = left, len(left) < len(points)
	case "GeometryCollection":
		for _, part := range geometry["geometries"].([]any) {
			part, partChanged := withoutUnfixed(part)
			if changed = changed || partChanged; part != nil {
				left = append(left, part)
			}
		}
		geometry["geometries"] = left
	default:
		return geometry, false
	}
	if len(left) == 0 {
		return nil, true
	}
	return geometry, changed
}

// shapes has, for each level of lists around a geometry's positions, the fewest items that it may hold.
var shapes = map[string][]int{
	"Point": {}, "MultiPoint": {1}, "LineString": {2}, "MultiLineString": {1, 2}, "Polygon": {1, 3}, "MultiPolygon": {1, 1, 3},
}

func checkGeometry(value any) error {
	geometry, _ := value.(map[string]any)
	kind, _ := geometry["type"].(string)
	if fewest, known := shapes[kind]; known {
		return checkCoordinates(geometry["coordinates"], fewest)
	}
	parts, _ := geometry["geometries"].([]any)
	if kind != "GeometryCollection" || len(parts) == 0 {
		return errors.New("its geometry is of no known type, or is empty")
	}
	for _, part := range parts {
		if err := checkGeometry(part); err != nil {
			return err
		}
	}
	return nil
}

func checkCoordinates(value any, fewest []int) error {
	list, _ := value.([]any)
	if len(fewest) == 0 {
		return checkPosition(list)
	}
	if len(list) < fewest[0] {
		return errors.New("its geometry has too few positions")
	}
	for _, item := range list {
		if err := checkCoordinates(item, fewest[1:]); err != nil {
			return err
		}
	}
	return nil
}

func checkPosition(position []any) error {
	if len(position) >= 2 {
		longitude, east := position[0].(float64)
		latitude, north := position[1].(float64)
		if math.Abs(longitude) > 180 || math.Abs(latitude) > 90 {
			return fmt.Errorf("[%.10g, %.10g] is not a longitude and a latitude in degrees", longitude, latitude)
		}
		if east && north {
			return nil
		}
	}
	return errors.New("a position is not two numbers")
}
