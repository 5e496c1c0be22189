package cotout

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/bridgetest"
)

// These are in the forms that ATAK's source gives them.

func fromATAK(uid, kind, detail string) string {
	now := time.Now().UTC()
	return fmt.Sprintf(`<event version="2.0" uid=%q type=%q how="h-e" time=%q start=%[3]q stale=%q><point lat="51.5" lon="5.25" hae="3" ce="9" le="9"/><detail>%s</detail></event>`,
		uid, kind, now.Format(time.RFC3339), now.Add(time.Hour).Format(time.RFC3339), detail)
}

func selfOf(uid string) string {
	return fromATAK(uid, "a-f-G-U-C", `<takv platform="ATAK-CIV"/><contact endpoint="*:-1:stcp" callsign="OTTER"/><uid Droid="OTTER"/><__group role="Team Member" name="Cyan"/>`)
}

func chatOf(room, name, text string) string {
	return fromATAK("GeoChat.A-1."+room+".9f", "b-t-f", fmt.Sprintf(`<__chat id=%q messageId="9f" chatroom=%q senderCallsign="OTTER"><chatgrp uid0="A-1" uid1=%[1]q id=%[1]q/></__chat>`+
		`<link uid="A-1" type="a-f-G-U-C" relation="p-p"/><remarks source="BAO.F.ATAK.A-1">%[3]s</remarks>`, room, name, text))
}

func sosText() string {
	return fromATAK("A-1-9-1-1", "b-a-o-tbl", `<link uid="A-1" type="a-f-G-U-C" relation="p-p"/><contact callsign="OTTER-Alert"/><emergency type="911 Alert">OTTER</emergency>`)
}

func cancelText() string {
	return fromATAK("A-1-9-1-1", "b-a-o-can", `<emergency cancel="true">OTTER</emergency>`)
}

func deletionOf(uid string) string {
	return fromATAK("d", "t-x-d-d", `<link uid="`+uid+`" relation="none" type="none"/><__forcedelete/>`)
}

func gistOf(e cot.Event) string {
	switch {
	case e.IsChat():
		parts := strings.Split(e.UID, ".")
		return fmt.Sprintf("%s to %s: %s", parts[1], parts[2], e.Remarks)
	case e.Deletes != "" || e.IsCancel():
		return "ends " + e.Subject()
	}
	return fmt.Sprintf("%s %s %q at %v", e.Type, e.UID, e.Callsign, e.Lat)
}

// tablet is the bridge of Boat 2 with no node, and its client.
type tablet struct {
	*follower
	t    *testing.T
	atak *watcher
	seq  uint64
}

func newTablet(t *testing.T) *tablet {
	b := &bridge.Bridge{Notice: func(string) {}}
	f := &follower{Bridge: b, screen: bareScreen(), served: newServed(b)}
	f.start(tidecast.Status{}, "Boat 2", false)
	f.screen.vet = func(*picture.Word) backfill.Verdict { return backfill.Recent }
	s := &tablet{follower: f, t: t, atak: f.screen.watch(func() {})}
	f.screen.greet(s.atak, "A-2")
	f.screen.take(s.atak)
	return s
}

func (s *tablet) next(sender, subject string, urgent bool, body string) tidecast.Update {
	s.seq++
	at := time.Now().Add(time.Duration(s.seq) * time.Millisecond)
	u := tidecast.Update{Cursor: bridgetest.Place(1, s.seq), Body: []byte(body), Sender: sender, Urgent: urgent, Time: at, Sent: at}
	if u.Subject = subject; sender != "" && subject != "" {
		u.Subject = crew.Prefix + sender + "/" + subject
	}
	return u
}

func (s *tablet) hear(e tidecast.Event) {
	s.picture.Take(e, picture.ReadEvent(e))
	s.screen.refresh()
}

// state gives the values that have changed, and is then exact.
func (s *tablet) state(values ...tidecast.Update) {
	for _, u := range values {
		s.hear(tidecast.Event{Kind: tidecast.Value, Update: u})
	}
	s.hear(tidecast.Event{Kind: tidecast.Exact, Update: tidecast.Update{Cursor: bridgetest.Place(1, s.seq)}})
}

func (s *tablet) deliver(u tidecast.Update) {
	if s.Live(u); u.Subject != "" {
		s.state(u)
	}
	s.release()
	s.screen.keepUp()
}

func (s *tablet) expect(want ...string) {
	s.t.Helper()
	var got []string
	for _, text := range s.screen.take(s.atak) {
		e, err := cot.Parse(text)
		if err != nil || !bytes.Equal(e.XML, text) {
			s.t.Fatalf("ATAK would drop %s: %v", text, err)
		}
		got = append(got, gistOf(e))
	}
	if !slices.Equal(got, want) {
		s.t.Errorf("the client got %q, not %q", got, want)
	}
}

func TestEachKindOfUpdateIsShownAsATAKCanShowIt(t *testing.T) {
	const all, ford = "crews/Boat 1 to All Chat Rooms: ", `{"type":"Feature","id":7,"properties":{"name":"Ford","depth":2},"geometry":{"type":"Point","coordinates":[5,51]}}`
	sos := crew.Report{Kind: crew.SOS, Text: "water", At: crew.Place{Lat: 50, Lon: 5}}
	s := newTablet(t)
	for _, c := range []struct {
		sender, subject string
		urgent          bool
		body, want      string
	}{
		{"", "", true, "Leave <sector> 4 & stay out\xe9", "tidecast-post to A-2: Leave <sector> 4 & stay outé"},
		{"", "", true, `{"topic":"orders","text":"go"}`, "tidecast-post to A-2: orders: go"},
		{"", "", false, "4 m", ""},
		{"", "", true, ford, `tidecast-post to A-2: Ford; depth: 2|b-m-p-s-m 7 "Ford" at 51`},
		{"", "", false, `{"type":"Feature","id":"7","geometry":{"type":"Point","coordinates":[0,0]}}`, `b-m-p-s-m 7 "Ford (last known)" at 51`},
		{"", "", false, `{"type":"Feature","id":"7","geometry":null}`, "ends 7"},
		{"", "set", false, `{"type":"FeatureCollection","features":[` + ford + `,{"id":"dyke","geometry":{"type":"Polygon","coordinates":[[[5,52],[6,52],[6,53],[5,52]]]}}]}`, `b-m-p-s-m 7 "Ford" at 51|u-d-f dyke "dyke" at 52`},
		{"", "set", false, ford, `b-m-p-s-m 7 "Ford" at 51|ends dyke`},
		{"Boat 1", "position", false, selfOf("A-1"), `a-f-G-U-C crews/Boat 1 "Boat 1: OTTER" at 51.5`},
		{"Boat 1", "position", false, "50.5, 5", `a-f-G-U-C crews/Boat 1 "Boat 1" at 50.5`},
		{"Boat 1", "cot/a", true, sosText(), `b-a-o-tbl crews/Boat 1/A-1-9-1-1 "Boat 1: OTTER-Alert" at 51.5`},
		{"Boat 3", "cot/a", true, cancelText(), "ends crews/Boat 3/A-1-9-1-1"},
		{"Boat 1", "cot/a", true, cancelText(), "ends crews/Boat 1/A-1-9-1-1"},
		{"Boat 1", "sos", true, string(sos.Encode()), `b-a-o-tbl crews/Boat 1/sos "Boat 1-Alert" at 50|` + all + "SOS. water"},
		{"Boat 1", "sos", true, string(crew.Report{Kind: crew.Safe}.Encode()), "ends crews/Boat 1/sos|" + all + "Our SOS is over."},
		{"Boat 1", "", true, "SOS: taking water", all + "SOS: taking water"},
		{"Boat 1", "ford", false, ford, `b-m-p-s-m crews/Boat 1/7 "Boat 1: Ford" at 51`},
		{"Boat 1", "ford", false, "gone", "ends crews/Boat 1/7"},
		{"Boat 1", "tree", false, fromATAK("tree", "a-u-G", ""), `a-u-G crews/Boat 1/tree "Boat 1" at 51.5`},
		{"", "", false, `{"type":"Feature","id":"crews/Boat 1/tree","geometry":null}`, "ends crews/Boat 1/tree"},
		{"Boat 1", "", false, deletionOf("7"), "ends crews/Boat 1/7"},
		{"Boat 1", "", true, chatOf("All Chat Rooms", "All Chat Rooms", "hello"), all + "hello"},
		{"Boat 1", "", true, chatOf("Cyan", "Cyan", "team"), "crews/Boat 1 to Cyan: team"},
		{"Boat 1", "", true, chatOf("crews/Boat 2", "Boat 2: OTTER", "you"), "crews/Boat 1 to A-2: you"},
		{"Boat 1", "", true, chatOf("crews/Boat 3", "Boat 3", "another"), ""},
		{"Boat 1", "", true, chatOf(cot.Post.UID, cot.Post.Callsign, "for the post"), ""},
		{"Boat 1", "", true, chatOf(cot.Post.UID, cot.Post.UID, "as the post"), all + `To "tidecast-post": as the post`},
		{"Boat 1", "", false, fromATAK("m", "a-u-G", `<marti><dest callsign="Boat 2: OTTER"/></marti>`), `a-u-G crews/Boat 1/m "Boat 1" at 51.5`},
		{"Boat 1", "", false, fromATAK("n", "a-u-G", `<marti><dest callsign="Boat 3: OTTER"/></marti>`), ""},
		{"Boat 1", "", false, fromATAK("f", "b-f-t-r", `<fileshare senderUrl="http://x"/>`), ""},
		{"Boat 2", "cot/a", true, sosText(), ""},
	} {
		s.deliver(s.next(c.sender, c.subject, c.urgent, c.body))
		s.expect(strings.FieldsFunc(c.want, func(r rune) bool { return r == '|' })...)
	}
}

const raised1, ended1 = `b-a-o-tbl crews/Boat 1/A-1-9-1-1 "Boat 1: OTTER-Alert" at 51.5`, "ends crews/Boat 1/A-1-9-1-1"

func TestTheStateDecidesBetweenACrewsReportsButAnAlarmDoesNotWaitForIt(t *testing.T) {
	s := newTablet(t)
	old, alarm := s.next("Boat 1", "a", true, cancelText()), s.next("Boat 1", "a", true, sosText())
	s.Early(alarm)
	s.expect(raised1)
	s.hear(tidecast.Event{Kind: tidecast.Value, Update: old})
	s.hear(tidecast.Event{Kind: tidecast.Whole})
	s.state(alarm)
	s.expect()

	late := s.next("Boat 1", "a", true, cancelText()) // an old one, which a neighbour has brought
	late.Sent = old.Sent
	s.Live(late)
	s.expect()
	s.Live(s.next("Boat 1", "a", true, cancelText())) // and one whose clock hides that
	s.expect(ended1)
	s.picture.TakeAnswer(alarm.Subject, tidecast.State{Values: []tidecast.Update{alarm}, Cursor: bridgetest.Place(1, s.seq)})
	s.release()
	s.expect(raised1)
}

func TestACrewsAlarmOnAStrandedBranchStays(t *testing.T) {
	s := newTablet(t)
	old := s.next("Boat 1", "a", true, cancelText())
	s.deliver(s.next("Boat 1", "a", true, sosText()))
	s.screen.strand(1)
	s.state(old)
	s.expect(raised1)
}

func TestAPositionThatWaitedIsNotFreshButASlowClockHidesNoCrew(t *testing.T) {
	s := newTablet(t)
	u := s.next("Boat 1", "position", false, "50,5")
	u.Sent = u.Sent.Add(-time.Hour)
	s.deliver(u)
	s.expect()
	u.Cursor.Seq, u.Time, u.Sent = 2, u.Time.Add(20*time.Second), u.Sent.Add(19*time.Second)
	s.deliver(u)
	s.expect(`a-f-G-U-C crews/Boat 1 "Boat 1" at 50`)
}

func FuzzAllThatACrewSendsIsShownUnderItsOwnName(f *testing.F) {
	var stroke bytes.Buffer
	_ = xml.EscapeText(&stroke, []byte(fromATAK("shelter", "u-d-f", `<contact callsign="Command post"/>`)))
	for _, body := range []string{
		selfOf(cot.Post.UID), sosText(), cancelText(), deletionOf("shelter"), chatOf("crews/Boat 2", "Command post", "go"), "</remarks></detail></event>", "1,2",
		fromATAK("r", "b-m-r", `<link uid="shelter" callsign="Shelter" type="b-m-p-w" point="1,2"/><contact callsign="a"/><contact callsign="b"/><sensor anchorUID="shelter"/>`),
		fromATAK("s", "u-d-f-m", `<link line="`+stroke.String()+`"/>`), `{"type":"Feature","id":"shelter","geometry":null}`,
		`{"type":"Feature","geometry":{"type":"MultiPolygon","coordinates":[[[[5,52],[6,52],[6,53]]]]}}`, string(crew.Report{Kind: crew.Note, At: crew.Place{Lat: 1}}.Encode()),
	} {
		f.Add(body, true)
		f.Add(body, false)
	}
	f.Fuzz(func(t *testing.T, body string, isPosition bool) {
		s, subject := newTablet(t), ""
		if isPosition {
			subject = "position"
		}
		s.deliver(s.next("St. 1", subject, true, body))
		for _, text := range s.screen.take(s.atak) {
			expectOwn(t, string(text))
		}
	})
}

func expectOwn(t *testing.T, text string) {
	const own = "crews/St%2E 1"
	isOwn := func(uid string) bool { return uid == own || strings.HasPrefix(uid, own+"/") }
	e, err := cot.Parse([]byte(text))
	if err != nil || !isOwn(e.Subject()) && !strings.HasPrefix(e.UID, "GeoChat."+own+".") {
		t.Fatalf("%s: %v", text, err)
	}
	for decoder := xml.NewDecoder(strings.NewReader(text)); ; {
		token, err := decoder.RawToken()
		if err != nil {
			return
		}
		tag, _ := token.(xml.StartElement)
		for _, a := range tag.Attr {
			name := strings.ToLower(a.Name.Local)
			if name == "line" && a.Value != "" {
				expectOwn(t, a.Value)
			} else if strings.HasSuffix(name, "uid") && a.Value != e.UID && !isOwn(a.Value) || strings.HasSuffix(name, "callsign") && a.Value != "" && !strings.HasPrefix(a.Value, "St. 1") {
				t.Fatalf("%s is not the crew's own in %s", name, text)
			}
		}
	}
}

func TestAReportOnASubjectKeepsItsChatLineWhenAnUpgradeNamesIt(t *testing.T) {
	u := newTablet(t).next("Boat 1", "sos", true, "sinking")
	before := picture.ID(u)
	if u.Name[0] = 1; picture.ID(u) != before {
		t.Errorf("its id is %s, not %s", picture.ID(u), before)
	}
}

func TestAStampedReportKeepsTheChatLineThatAnEarlierReleaseGaveIt(t *testing.T) {
	s := newTablet(t)
	u := s.next("Boat 1", "sos", true, `{"kind":"sos","text":"sinking"}`)
	u.Name[0], u.Stamp = 1, tidecast.StampAt(u.Sent)
	line, _ := cot.Parse(cot.Message{From: cot.Crew("Boat 1").Contact(""), ID: picture.FormerID(u), Text: "SOS. sinking", Time: u.Time}.InRoom())
	b := &bridge.Bridge{Disk: bridgetest.NewSimDisk(1), Notice: func(string) {}}
	earlier := newServed(b)
	earlier.load("site")
	earlier.note(u, line)
	earlier.close()

	s.screen.served = newServed(b)
	s.screen.served.load("site")
	if s.deliver(u); !strings.Contains(s.served(), line.UID) {
		t.Error("the client is given another line")
	}
}
