package livemap

import (
	"cmp"
	"encoding/xml"
	"math"
	"slices"
	"strconv"
	"strings"

	"tidecast/internal/api/geojson"
	"tidecast/internal/base/cot"
)

const ringCorners = 48

// shapes is what ATAK draws without a list of links.
type shapes struct {
	// Ellipses has each ring of a circle, or one ellipse. The axes are radii in metres, and the angle is the major one's bearing.
	Ellipses []struct {
		Major string `xml:"major,attr"`
		Minor string `xml:"minor,attr"`
		Angle string `xml:"angle,attr"`
	} `xml:"detail>shape>ellipse"`
	Polyline struct {
		Closed   string `xml:"closed,attr"`
		Vertices []struct {
			Lat string `xml:"lat,attr"`
			Lon string `xml:"lon,attr"`
		} `xml:"vertex"`
	} `xml:"detail>shape>polyline"`
	Range struct {
		Metres string `xml:"value,attr"`
	} `xml:"detail>range"`
	Bearing struct {
		Degrees string `xml:"value,attr"`
	} `xml:"detail>bearing"`
}

// numberIn is 0 for text that is no finite number.
func numberIn(text string) float64 {
	if n, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && !math.IsNaN(n) && !math.IsInf(n, 0) {
		return n
	}
	return 0
}

// outline is the geometry of a circle, an ellipse, a polyline, a freehand drawing or a line of bearing. It is nil for anything else.
func (d detail) outline(e cot.Event) any {
	var corners [][2]float64
	for _, v := range d.Polyline.Vertices {
		if corner := [2]float64{numberIn(v.Lon), numberIn(v.Lat)}; corner != [2]float64{} {
			corners = append(corners, corner)
		}
	}
	var major, minor, angle float64
	for _, ring := range d.Ellipses {
		if numberIn(ring.Major) > major {
			major, minor, angle = numberIn(ring.Major), numberIn(ring.Minor), numberIn(ring.Angle)
		}
	}
	switch strokes := d.strokes(); {
	case len(strokes) > 0:
		return geojson.GeometryOf("MultiLineString", strokes)
	case len(corners) > 2 && d.Polyline.Closed != "false":
		return geojson.GeometryOf("Polygon", [][][2]float64{corners})
	case len(corners) > 1:
		return geojson.GeometryOf("LineString", corners)
	case e.Lat == 0 && e.Lon == 0:
	case major > 0:
		for i := range ringCorners + 1 {
			across, along := math.Sincos(2 * math.Pi * float64(i%ringCorners) / ringCorners)
			corners = append(corners, offset(e, angle, along*major, across*cmp.Or(minor, major)))
		}
		return geojson.GeometryOf("Polygon", [][][2]float64{corners[len(corners)-ringCorners-1:]})
	case numberIn(d.Range.Metres) > 0 && d.Bearing.Degrees != "":
		return geojson.GeometryOf("LineString", [][2]float64{{e.Lon, e.Lat}, offset(e, numberIn(d.Bearing.Degrees), numberIn(d.Range.Metres), 0)})
	}
	return nil
}

func (d detail) strokes() (lines [][][2]float64) {
	for _, link := range d.Links {
		var stroke detail
		if xml.Unmarshal([]byte(link.Line), &stroke) == nil {
			lines = append(lines, stroke.path())
		}
	}
	return slices.DeleteFunc(lines, func(line [][2]float64) bool { return len(line) < 2 })
}

// offset is the place that lies so many metres from an event, along a bearing and to the right of it. It is near enough for tens of kilometres.
func offset(e cot.Event, bearing, along, across float64) [2]float64 {
	const farthest = 180 * metresPerDegree
	along, across = min(max(along, -farthest), farthest), min(max(across, -farthest), farthest)
	sin, cos := math.Sincos(math.Mod(bearing, 360) * math.Pi / 180)
	north, east := (along*cos-across*sin)/metresPerDegree, (along*sin+across*cos)/metresPerDegree/math.Cos(e.Lat*math.Pi/180)
	round := func(degrees float64) float64 { return math.Round(degrees*1e6) / 1e6 }
	return [2]float64{round(math.Remainder(e.Lon+east, 360)), round(min(max(e.Lat+north, -90), 90))}
}
