package cot

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
)

// These begin the uids of crews' events, of those that a bridge makes up, and of chat.
const crewPrefix, ownPrefix, chatPrefix = "crews/", "tidecast-", "GeoChat."

// Crew is a tablet's name, as the post has checked it. A client takes an event for whatever has its uid, and believes its callsign.
// So all that a crew sends is served under uids and callsigns which begin with that name. See journal/atak-both-ways.md.
type Crew string

// Called is the same crew, under the same uids, with the call sign that the post has given it. That may be empty.
func (c Crew) Called(sign string) Crew { return c + "\n" + Crew(sign) } // no name has a line break

func (c Crew) parts() (tablet, sign string) {
	tablet, sign, _ = strings.Cut(string(c), "\n")
	return tablet, cmp.Or(sign, tablet)
}

// uidEscapes has the dot, at which ATAK splits a chat message's uid to find its sender.
var uidEscapes = strings.NewReplacer("%", "%25", "/", "%2F", ".", "%2E")

// Contact is the crew itself, under a callsign of its own choice or none.
func (c Crew) Contact(callsign string) Contact {
	tablet, _ := c.parts()
	return Contact{crewPrefix + uidEscapes.Replace(tablet), c.name(callsign)}
}

func (c Crew) name(callsign string) string {
	_, sign := c.parts()
	misleads := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.White_Space) }
	if callsign = strings.Join(strings.FieldsFunc(callsign, misleads), " "); callsign == "" || callsign == sign {
		return sign
	}
	return fmt.Sprintf("%s: %.64s", sign, callsign)
}

// Own is the uid under which others get one of the crew's.
func (c Crew) Own(uid string) string {
	prefix := c.Contact("").UID + "/"
	if len(prefix)+len(uid) > MaxUID {
		return fmt.Sprintf("%s%.16x", prefix, sha256.Sum256([]byte(uid)))
	}
	return prefix + uid
}

// MadeUp is a uid for something that came with none.
func MadeUp(id string) string { return ownPrefix + id }

// IsServed reports an event that only cot-out can have given its sender, or one that is about such an event.
func (e Event) IsServed() bool {
	return slices.ContainsFunc([]string{e.UID, e.Subject(), strings.TrimPrefix(e.UID, chatPrefix)}, func(uid string) bool {
		return strings.HasPrefix(uid, crewPrefix) || strings.HasPrefix(uid, ownPrefix) || strings.HasPrefix(uid, chatPrefix+bridge.UID+".")
	})
}

// IsOnTheGround is false for tasks, replies, capabilities, text messages and offers of files.
func (e Event) IsOnTheGround() bool {
	return !slices.ContainsFunc([]string{"t-", "y-", "c-", "b-t-", "b-f-t-"}, func(prefix string) bool { return strings.HasPrefix(e.Type+"-", prefix) })
}

// Attribute returns the crew's marker, alert, cancellation or deletion as others get it, with a uid from Own or Contact.
// Its life is counted from since. It is nil for any other event.
func (c Crew) Attribute(e Event, uid string, since time.Time) []byte {
	life := e.Stale.Sub(e.Time)
	switch {
	case e.Type == DeleteType && e.Subject() != e.UID:
		return deletion(since, Event{UID: uid, Type: "none"}, e.Deletes != "")
	case e.IsCancel():
		return Cancellation(uid, since)
	case e.hasAlertType():
		return c.Contact(strings.TrimSuffix(e.Callsign, "-Alert")).alert(uid, e.Type, Point{e.Lat, e.Lon}, since, life, e.Remarks)
	case e.IsEmergency():
		return c.Contact(e.Callsign).Alarm(uid, Point{e.Lat, e.Lon}, since, e.Remarks)
	case !e.IsOnTheGround() || e.IsChat():
		return nil
	}
	contact := newTag("contact", "callsign", c.name(e.Callsign))
	if e.IsDevice() {
		contact.set("endpoint", throughServer)
		life = max(life, leastUnitLife)
	}
	var out bytes.Buffer
	event, _, _ := findTag(e.XML, "event")
	point, _, _ := findTag(e.XML, "event/point")
	eventTag(uid, e.Type, event.get("how"), since, life).write(&out, ">")
	c.claim(point).write(&out, "/><detail>")
	contact.write(&out, "/>")
	c.copyDetails(&out, e)
	return append(out.Bytes(), "</detail>"+end...)
}

// leastUnitLife allows for a crew's positions being sent less often than ATAK gives them.
const leastUnitLife = 2 * time.Minute

// plainDetails only describe their own event. Others can move a client's map, change its groups or have it fetch a file.
var plainDetails = strings.Fields(`remarks archive link link_attr __routeinfo shape color strokeColor strokeWeight strokeStyle fillColor labels_on usericon tog
	height height_unit track status takv __group precisionlocation ce_human_input sensor _medevac_ range rangeUnits bearing bearingUnits inclination northRef
	model bullseye __milsym __milicon hideLabel extrudeMode __shapeExtras`)

func (c Crew) copyDetails(out *bytes.Buffer, e Event) {
	var open []string
	isKept := func() bool { return len(open) > 2 && open[1] == "detail" && slices.Contains(plainDetails, open[2]) }
	for decoder := xml.NewDecoder(bytes.NewReader(e.XML)); ; {
		from := decoder.InputOffset()
		token, err := decoder.RawToken()
		if err != nil { // which is the end, since Parse has read the same bytes
			return
		}
		switch token := token.(type) {
		case xml.StartElement:
			if open = append(open, qualified(token.Name)); isKept() {
				c.claim(&tag{StartElement: token}).write(out, ">")
			}
		case xml.EndElement:
			if closesItself := decoder.InputOffset() == from; isKept() && closesItself {
				out.Truncate(out.Len() - len(">"))
				out.WriteString("/>")
			} else if isKept() {
				out.WriteString("</" + qualified(token.Name) + ">")
			}
			open = open[:len(open)-1]
		case xml.CharData:
			if isKept() {
				_ = xml.EscapeText(out, token) // a buffer takes everything
			}
		}
	}
}

// claim is for the uids and names inside an event, since each of a route's points becomes a marker.
func (c Crew) claim(t *tag) *tag {
	for i, a := range t.Attr {
		switch name := strings.ToLower(a.Name.Local); {
		case name == "uid" && t.get("relation") == "p-p":
			t.Attr[i].Value = c.Contact("").UID
		case name == "line": // a stroke of a freehand drawing, which is an event of its own
			t.Attr[i].Value = ""
			if stroke, err := Parse([]byte(a.Value)); err == nil {
				t.Attr[i].Value = string(c.Attribute(stroke, c.Own(stroke.Subject()), stroke.Time))
			}
		case name == "id" || strings.Contains(name, "uid"):
			t.Attr[i].Value = c.Own(a.Value)
		case (name == "title" || strings.Contains(name, "callsign")) && a.Value != "":
			t.Attr[i].Value = c.name(a.Value)
		}
	}
	return t
}

// commonRooms are ATAK's teams and roles. Any other room could be a client's conversation with somebody else.
var commonRooms = strings.Split("White,Yellow,Orange,Magenta,Red,Maroon,Purple,Dark Blue,Blue,Cyan,Teal,Green,Dark Green,Brown,"+
	"Team Member,Team Lead,HQ,Sniper,Medic,Forward Observer,RTO,K9", ",")

// Message is what a chat event says. Its caller gives it an ID and a time.
func (c Crew) Message(e Event) Message {
	m := Message{From: c.Contact(e.room.sender), Text: e.Remarks}
	if slices.Contains(commonRooms, e.room.id) {
		m.Room = e.room.id
	} else if e.Partner == "" && e.room.name != "" && !isEverybody(e.room.name) {
		m.Text = fmt.Sprintf("To %.64q: %s", e.room.name, m.Text)
	}
	return m
}
