package places

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidecast/internal/base/site"
)

type collection struct {
	Type     string    `json:"type"`
	Features []feature `json:"features"`
}

type feature struct {
	Type       string         `json:"type"`
	ID         any            `json:"id"`
	Properties map[string]any `json:"properties"`
	Geometry   struct {
		Type        string          `json:"type"`
		Coordinates json.RawMessage `json:"coordinates"`
	} `json:"geometry"`
}

// readGeoJSON passes over lines and areas, which the same layer often holds.
func readGeoJSON(text string, l *list) error {
	var all collection
	if err := json.Unmarshal([]byte(text), &all); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("line %d: %w", 1+strings.Count(text[:syntax.Offset], "\n"), err)
		}
		return fmt.Errorf("it is not a GeoJSON FeatureCollection: %w", err)
	}
	if all.Features == nil {
		return errors.New("it is not a GeoJSON FeatureCollection")
	}
	for i, f := range all.Features {
		where := fmt.Sprint("feature ", i+1)
		if kind := strings.TrimPrefix(f.Geometry.Type, "Multi"); kind == "LineString" || kind == "Polygon" {
			continue
		}
		var position []*json.Number
		if f.Geometry.Type != "Point" || json.Unmarshal(f.Geometry.Coordinates, &position) != nil || len(position) < 2 || slices.Contains(position[:2], nil) {
			return fmt.Errorf("%s (%.64q): it is not a Point with a longitude and a latitude", where, f.name())
		}
		lon, _ := position[0].Float64() // one that is too large is refused by its range
		lat, _ := position[1].Float64()
		if err := l.add(where, Place{f.name(), lat, lon}); err != nil {
			return err
		}
	}
	return nil
}

func (f feature) name() string {
	name, keys := f.ID, slices.Sorted(maps.Keys(f.Properties))
	if named := headed(keys, nameHeadings); named != nil {
		name = f.Properties[keys[named[0]]]
	}
	if number, ok := name.(float64); ok {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	text, _ := name.(string)
	return site.CleanName(text)
}

// GeoJSON writes places as a FeatureCollection on one line, which Read and the map take.
func GeoJSON(places []Place) []byte {
	all := collection{Type: "FeatureCollection", Features: []feature{}}
	for _, p := range places {
		f := feature{Type: "Feature", ID: p.Name, Properties: map[string]any{"name": p.Name}}
		f.Geometry.Type, f.Geometry.Coordinates = "Point", fmt.Appendf(nil, "[%v,%v]", p.Lon, p.Lat)
		all.Features = append(all.Features, f)
	}
	text, _ := json.Marshal(all) // text and finite numbers always encode
	return append(text, '\n')
}
