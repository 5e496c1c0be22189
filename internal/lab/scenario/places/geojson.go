package places

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// object is any GeoJSON object: a collection, a feature or a geometry.
type object struct {
	Type        string          `json:"type"`
	Features    []object        `json:"features,omitzero"`
	ID          any             `json:"id,omitzero"`
	Properties  any             `json:"properties,omitzero"`
	Geometry    *object         `json:"geometry,omitzero"`
	Geometries  []object        `json:"geometries,omitzero"`
	Coordinates json.RawMessage `json:"coordinates,omitzero"`
	CRS         struct {
		Properties struct{ Name, Code any }
	} `json:"crs,omitzero"`
}

// readGeoJSON reads a collection, or a series of features such as the map takes.
func readGeoJSON(text string, l *list) error {
	count := 0
	for values := json.NewDecoder(strings.NewReader(text)); ; {
		var o object
		err := values.Decode(&o)
		switch syntax, malformed := errors.AsType[*json.SyntaxError](err); {
		case errors.Is(err, io.EOF):
			return nil
		case malformed:
			return fmt.Errorf("line %d: %w", 1+strings.Count(text[:min(int(syntax.Offset), len(text))], "\n"), err)
		case err != nil:
			return fmt.Errorf("it is not a GeoJSON FeatureCollection: %w", err)
		case o.Type == "Feature":
			o.Features = []object{o}
		case o.Features == nil:
			return errors.New("it is not a GeoJSON FeatureCollection")
		}
		if err := checkDatum(asText(o.CRS.Properties.Name) + asText(o.CRS.Properties.Code)); err != nil {
			return err
		}
		for _, f := range o.Features {
			count++
			name, words := f.words()
			all, err := f.Geometry.points()
			if err != nil {
				return fmt.Errorf("feature %d (%.64q): %w", count, name, err)
			}
			if err := l.add(fmt.Sprint("feature ", count), name, words, all...); err != nil {
				return err
			}
		}
	}
}

var errNoPoint = errors.New("it is not a Point with a longitude and a latitude")

// points lists those of a geometry. Lines and areas have none.
func (o *object) points() (all []position, err error) {
	if o == nil {
		return nil, nil
	}
	pairs := make([][]*json.Number, 1)
	switch o.Type {
	case "LineString", "MultiLineString", "Polygon", "MultiPolygon":
		return nil, nil
	case "GeometryCollection":
		for _, part := range o.Geometries {
			more, err := part.points()
			if err != nil {
				return nil, err
			}
			all = append(all, more...)
		}
		return all, nil
	case "MultiPoint":
		err = json.Unmarshal(o.Coordinates, &pairs)
	case "Point":
		err = json.Unmarshal(o.Coordinates, &pairs[0])
	}
	if err != nil {
		return nil, errNoPoint
	}
	for _, pair := range pairs {
		if len(pair) < 2 || slices.Contains(pair[:2], nil) {
			return nil, errNoPoint
		}
		lon, _ := pair[0].Float64() // one that is too large is refused by its range
		lat, _ := pair[1].Float64()
		all = append(all, position{lat, lon})
	}
	return all, nil
}

// words gives a feature's name, and the text of all its properties.
func (o *object) words() (name string, values []string) {
	properties, _ := o.Properties.(map[string]any)
	var fields []field
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		fields = append(fields, field{Key: key, Text: asText(properties[key])})
	}
	name, values = nameIn(fields)
	return cmp.Or(name, asText(o.ID)), values
}

func asText(value any) string {
	if number, ok := value.(float64); ok {
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
	text, _ := value.(string)
	return text
}

// GeoJSON writes places as a FeatureCollection on one line, which Read and the map take.
func GeoJSON(places []Place) []byte {
	all := object{Type: "FeatureCollection", Features: []object{}}
	for _, p := range places {
		point := &object{Type: "Point", Coordinates: fmt.Appendf(nil, "[%v,%v]", p.Lon, p.Lat)}
		all.Features = append(all.Features, object{Type: "Feature", ID: p.Name, Properties: map[string]any{"name": p.Name}, Geometry: point})
	}
	text, _ := json.Marshal(all) // text and finite numbers always encode
	return append(text, '\n')
}
