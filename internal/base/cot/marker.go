package cot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	unitType, spotType, shapeType, helpType = "a-f-G-U-C", "b-m-p-s-m", "u-d-f", "b-a-o-tbl"
	// ForGood is the life of what stays until it is removed.
	ForGood = 365 * 24 * time.Hour
)

// Point is in degrees.
type Point struct{ Lat, Lon float64 }

func degrees(angle float64) string { return strconv.FormatFloat(angle, 'f', -1, 64) }

// Marker is something that did not come as an event. More than one point make a line, or an area if that ends where it began.
type Marker struct {
	UID, Name, Remarks string
	Path               []Point
	// Colour is 0xRRGGBB.
	Colour uint32
	Time   time.Time
}

// Event is the marker's deletion if it has no path.
func (m Marker) Event() []byte {
	if len(m.Path) == 0 {
		return deletion(m.Time, Event{UID: m.UID, Type: spotType}, true)
	}
	kind, colour := spotType, strconv.Itoa(int(m.Colour)-1<<24) // opaque, as a signed number
	if len(m.Path) > 1 {
		kind = shapeType
	}
	return composeAt(m.Path[0], m.UID, kind, m.Time, ForGood, func(out *bytes.Buffer) {
		if newTag("contact", "callsign", m.Name).write(out, "/><archive/>"); kind == spotType {
			newTag("color", "argb", colour).write(out, "/>")
			newTag("usericon", "iconsetpath", "COT_MAPPING_SPOTMAP/"+spotType+"/"+colour).write(out, "/>")
		} else {
			for _, corner := range m.Path {
				newTag("link", "point", degrees(corner.Lat)+","+degrees(corner.Lon)).write(out, "/>")
			}
			newTag("strokeColor", "value", colour).write(out, `/><strokeWeight value="3"/>`)
		}
		newTag("remarks").writeAround(out, shortened(m.Remarks))
	})
}

// Position puts a contact on the map, and in the list of those whom a client can write to.
func (c Contact) Position(at Point, since time.Time, life time.Duration) []byte {
	return composeAt(at, c.UID, unitType, since, life, func(out *bytes.Buffer) {
		newTag("contact", "callsign", c.Callsign, "endpoint", throughServer).write(out, "/>")
	})
}

var alertNames = map[string]string{helpType: "911 Alert", breachType: "Geo-fence Breached", "b-a-o-pan": "Ring The Bell", "b-a-o-opn": "In Contact"}

// Alarm is a contact's call for help.
func (c Contact) Alarm(uid string, at Point, since time.Time, remarks string) []byte {
	return c.alert(uid, helpType, at, since, time.Minute, remarks)
}

// alert has the link and the name without which ATAK sounds nothing.
func (c Contact) alert(uid, kind string, at Point, since time.Time, life time.Duration, remarks string) []byte {
	return composeAt(at, uid, kind, since, life, func(out *bytes.Buffer) {
		newTag("link", "uid", c.UID, "type", unitType, "relation", "p-p").write(out, "/>")
		newTag("contact", "callsign", c.Callsign+"-Alert").write(out, "/>")
		newTag("emergency", "type", cmp.Or(alertNames[kind], "Custom")).writeAround(out, c.Callsign)
		newTag("remarks").writeAround(out, shortened(remarks))
	})
}

// Listable is the event in a form that ATAK's list of emergencies takes for its Kind. That leaves out an alarm
// with no link or no named emergency, and heeds only a cancellation that says so in its detail.
func (e Event) Listable() Event {
	if e.IsCancel() {
		return e.heededCancellation()
	} else if !e.IsAlarm() {
		return e
	}
	var missing bytes.Buffer
	text, name := e.XML, cmp.Or(alertNames[e.Type], "Custom")
	if emergency, from, to := findTag(text, "event/detail/emergency"); emergency == nil {
		newTag("emergency", "type", name).writeAround(&missing, cmp.Or(e.Callsign, e.UID))
	} else if emergency.get("type") == "" {
		emergency.set("type", name)
		text = rewriteTag(text, emergency, from, to)
	}
	if link, _, _ := findTag(text, "event/detail/link"); link == nil {
		newTag("link", "uid", e.Raiser(), "type", unitType, "relation", "p-p").write(&missing, "/>")
	}
	e.XML = withDetail(text, missing.Bytes())
	return e
}

func (e Event) heededCancellation() Event {
	if !e.hasAlertType() { // or it would also be taken for a position
		event, from, to := findTag(e.XML, "event")
		event.set("type", cancelType)
		e.XML, e.Type = rewriteTag(e.XML, event, from, to), cancelType
	}
	if !e.emergency {
		e.XML = withDetail(e.XML, []byte(`<emergency cancel="true"/>`))
	} else if !e.cancel {
		emergency, from, to := findTag(e.XML, "event/detail/emergency")
		emergency.set("cancel", "true")
		e.XML = rewriteTag(e.XML, emergency, from, to)
	}
	e.emergency, e.cancel = true, true
	return e
}

// Cancellation ends the alarm with that uid.
func Cancellation(uid string, since time.Time, to ...string) []byte {
	return compose(uid, cancelType, since, time.Minute, func(out *bytes.Buffer) {
		newTag("emergency", "cancel", "true").write(out, "/>")
		out.Write(addressedTo(to))
	})
}

func addressedTo(names []string) []byte {
	if len(names) == 0 {
		return nil
	}
	out := bytes.NewBufferString("<marti>")
	for _, name := range names {
		newTag("dest", "uid", name).write(out, "/>")
	}
	return append(out.Bytes(), "</marti>"...)
}

// MarkerForm and ShapeForm are the forms of a Marker with one point, and with more.
const MarkerForm, ShapeForm = "marker", shapeType

// Form tells apart the things that a client will not turn into each other: a marker, and each type of drawing or route. It is empty for any other event.
func (e Event) Form() string {
	if strings.HasPrefix(e.Type, "u-") || e.Type == "b-m-r" {
		return e.Type
	} else if e.IsOnTheGround() && !e.IsEmergency() {
		return MarkerForm
	}
	return ""
}

// Deletion takes off a client's map whatever has an event's uid.
func Deletion(now time.Time, e Event) []byte { return deletion(now, e, true) }

// keptPrefix begins the uid of a deletion's second copy.
const keptPrefix = ownPrefix + "deleted-"

// Kept is a second copy of a deletion, with a Label that its unit's next position does not replace. Each bridge makes the same.
func (e Event) Kept() Event {
	e.UID = fmt.Sprintf("%s%.8x", keptPrefix, sha256.Sum256([]byte(e.UID)))
	event, from, to := findTag(e.XML, "event")
	event.set("uid", e.UID)
	e.XML = rewriteTag(e.XML, event, from, to)
	return e
}

// MovedTo is the event at another place.
func (e Event) MovedTo(at Point) Event {
	e.Lat, e.Lon, e.XML = at.Lat, at.Lon, replaceElement(e.XML, "event/point", func(point *tag, out *bytes.Buffer) {
		point.set("lat", degrees(at.Lat))
		point.set("lon", degrees(at.Lon))
		point.write(out, "/>")
	})
	return e
}
