package screentest

import (
	"fmt"
	"strings"
	"time"

	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
)

// LastKnown follows the name of a thing whose latest update gave it no place.
const LastKnown = " (last known)"

// What an update can do to a thing, beside giving it a text.
const gone, unplaced = "", "?"

const somewhere = `{"type":"Point","coordinates":[5,51]}`

// nowhere is what devices send when they have no fix.
var nowhere = []string{"0,0", "181,91", "1000,1000", "NaN,NaN"}

// drawFromDevice is an update from a sensor, a tracker or a program, which goes by ids.
func (s *site) drawFromDevice() fact {
	f := s.blank()
	f.does = map[string]string{}
	switch s.IntN(6) {
	case 0:
		s.listRoads(&f)
	case 1:
		if f.Subject = "mqtt/boat"; !s.removes(&f, "boat") {
			f.Body = fmt.Appendf(nil, `{"topic":"boat","text":%q}`, s.feature(&f, "boat", "null", true))
		}
	case 2:
		if f.Subject = "units/1"; !s.removes(&f, "unit") {
			f.Body = []byte(s.feature(&f, "unit", `"unit"`, true))
		}
	case 3:
		if f.Sender, f.Sent, f.Body = "Boat 1", s.now, []byte(s.feature(&f, "roof", `"roof"`, true)); s.IntN(3) == 0 {
			f.does["roof"], f.Body = gone, deletionOf("roof")
		}
	case 4:
		s.track(&f, "")
	default:
		s.track(&f, "Boat 1")
	}
	return f
}

func deletionOf(id string) []byte {
	return fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null}`, id)
}

// removes now and then makes an update the removal of its subject, which shows those things.
func (s *site) removes(f *fact, things ...string) bool {
	if f.Removes = s.IntN(4) == 0; f.Removes {
		for _, thing := range things {
			f.does[thing] = gone
		}
	}
	return f.Removes
}

func (s *site) feature(f *fact, thing, id string, mayLoseFix bool) string {
	name, geometry := fmt.Sprint("marker ", 1000*(len(f.does)+1)+f.turn), somewhere
	if f.does[thing] = name; mayLoseFix && s.IntN(3) == 0 {
		f.does[thing], geometry = unplaced, strings.Replace(somewhere, "5,51", nowhere[s.IntN(len(nowhere))], 1)
	}
	return fmt.Sprintf(`{"type":"Feature","id":%s,"properties":{"name":%q},"geometry":%s}`, id, name, geometry)
}

// listRoads takes the place only from a road that stands. Another's last known place is true, and a screen may show it or not.
func (s *site) listRoads(f *fact) {
	roads := []string{"A1", "A2", "A3"}
	if f.Subject = "mqtt/roads"; s.removes(f, roads...) {
		return
	}
	var listed []string
	for _, road := range roads {
		if f.does[road] = gone; s.IntN(3) > 0 {
			listed = append(listed, s.feature(f, road, `"`+road+`"`, s.things()[road] != gone))
		}
	}
	f.Body = fmt.Appendf(nil, `{"topic":"roads","text":%q}`, `{"type":"FeatureCollection","features":[`+strings.Join(listed, ",")+"]}")
}

// track is for a tracker that raises alarms under its own uid, through a crew's bridge or the post's.
func (s *site) track(f *fact, sender string) {
	uid, kind, detail := "tracker"+sender, "a-f-G", ""
	switch s.IntN(6) {
	case 0, 1:
		f.does[uid] = fmt.Sprint("alarm ", f.turn)
		kind, detail = "b-a-o-tbl", `<emergency type="911 Alert"/><remarks>`+f.does[uid]+"</remarks>"
	case 2:
		if f.does[uid] = gone; s.IntN(3) == 0 {
			kind, detail = "b-a-o-can", `<emergency cancel="true"/>`
			break
		} else if sender != "" {
			uid = cot.Crew(sender).Own(uid)
		}
		f.Body = deletionOf(uid)
		return
	}
	f.Body = fmt.Appendf(nil, `<event uid=%q type=%q time=%q stale=%q><point lat="51" lon="5"/><detail>%s</detail></event>`,
		uid, kind, s.now.Format(time.RFC3339), s.now.Add(time.Hour).Format(time.RFC3339), detail)
	e, _ := cot.Parse(f.Body) // a screen would fail the test if this were no event
	if f.Subject, f.Urgent = e.Label(), e.IsUrgent(); sender != "" {
		f.Sender, f.Sent, f.Subject = sender, s.now, crew.Subject(sender, crew.Kind(f.Subject))
	}
}

// things has the text of each that devices have spoken of.
func (s *site) things() map[string]string {
	texts := map[string]string{}
	for _, f := range s.stream {
		for thing, text := range f.does {
			if text != unplaced {
				texts[thing] = text
			} else if texts[thing] != gone {
				texts[thing] = strings.TrimSuffix(texts[thing], LastKnown) + LastKnown
			}
		}
	}
	return texts
}
