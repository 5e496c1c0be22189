package livemap

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/api/geojson"
	"tidecast/internal/base/cot"
)

const (
	rectangleType = "u-d-r"
	routeType     = "b-m-r"
	alarmColour   = "#c9261c"
)

// detail is what the map needs of an event, beyond what the bridges do.
type detail struct {
	Links []struct {
		Point string `xml:"point,attr"`
		// Line is a stroke of a freehand drawing, which is an event of its own.
		Line string `xml:"line,attr"`
	} `xml:"detail>link"`
	shapes
	Emergency struct {
		Type     string `xml:"type,attr"`
		Callsign string `xml:",chardata"`
	} `xml:"detail>emergency"`
	Chat struct {
		Sender string `xml:"senderCallsign,attr"`
		Room   string `xml:"chatroom,attr"`
	} `xml:"detail>__chat"`
}

// eventContent draws a Cursor on Target event as ATAK would, and puts it in words. Every event has a point, but that of a
// route, a message or a task is only a filler, or where its sender stood.
func eventContent(e *cot.Event) (feature json.RawMessage, words string) {
	var d detail
	_ = xml.Unmarshal(e.XML, &d) // Parse has read the same bytes
	name, remarks := cmp.Or(e.Callsign, e.UID), strings.TrimSpace(e.Remarks)
	properties := map[string]string{"name": name, "type": e.Type, "stale": e.Stale.Format(time.RFC3339)}
	if words = name; remarks != "" {
		properties["remarks"], words = remarks, name+": "+remarks
	}
	if e.IsEmergency() {
		name, properties["color"] = cmp.Or(strings.TrimSpace(d.Emergency.Callsign), name), alarmColour
		words = strings.TrimSpace(fmt.Sprintf("%s from %s. %s", cmp.Or(d.Emergency.Type, "Alarm"), name, remarks))
	}
	var geometry any
	switch path := d.path(); {
	case e.Deletes != "":
		return nil, e.Deletes + geojson.TakenOff
	case e.Disconnects != "":
		return nil, e.Disconnects + " has disconnected."
	case e.IsCancel():
		return nil, fmt.Sprintf("The alarm from %s is cancelled.", name)
	case e.IsChat():
		return nil, fmt.Sprintf("%s to %s: %s", cmp.Or(d.Chat.Sender, name), cmp.Or(d.Chat.Room, "all"), remarks)
	case !e.IsOnTheGround(), len(path) < 2 && e.Type == routeType && d.outline(*e) == nil:
		return nil, words
	case len(path) < 2 && !e.IsPosition() && !e.IsEmergency() && d.outline(*e) != nil:
		geometry = d.outline(*e)
	case len(path) < 2 || e.IsPosition():
		geometry = geojson.GeometryOf("Point", [2]float64{e.Lon, e.Lat})
	case e.Type != routeType && len(path) > 2 && (e.Type == rectangleType || path[0] == path[len(path)-1]):
		geometry = geojson.GeometryOf("Polygon", [][][2]float64{path})
	default:
		geometry = geojson.GeometryOf("LineString", path)
	}
	return geojson.NewFeature(e.UID, properties, geometry)[0], words
}

// path lists the corners of a route or a shape, longitude first. Like ATAK, it drops one that cannot be read.
func (d detail) path() (corners [][2]float64) {
	for _, link := range d.Links {
		numbers := append(strings.Split(link.Point, ","), "")
		lat, latErr := strconv.ParseFloat(strings.TrimSpace(numbers[0]), 64)
		lon, lonErr := strconv.ParseFloat(strings.TrimSpace(numbers[1]), 64)
		if latErr == nil && lonErr == nil && math.Abs(lat) <= 90 && math.Abs(lon) <= 180 && (lat != 0 || lon != 0) {
			corners = append(corners, [2]float64{lon, lat})
		}
	}
	return corners
}
