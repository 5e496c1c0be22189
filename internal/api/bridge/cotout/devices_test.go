package cotout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
)

func (s *tablet) served() string {
	var all []byte
	for _, event := range s.screen.take(s.atak) {
		all = append(all, event...)
	}
	return string(all)
}

func TestATrackersAlarmHasASubjectOfItsOwnAndItsDeletionCancelsIt(t *testing.T) {
	for uid, want := range map[string]string{
		"T":       "b-a-o-tbl cot/T/alert, b-a-o-can cot/T/alert, t-x-d-d cot/T",
		"T-9-1-1": "b-a-o-tbl cot/T-9-1-1, b-a-o-can cot/T-9-1-1",
	} {
		c := newTablet(t).client()
		hearAll(c, fromATAK(uid, "b-a-o-tbl", "<emergency/>"), deletionOf(uid))
		var sent []string
		for _, one := range c.courier.waiting.all() {
			e, _ := cot.Parse(one.Report.Body)
			sent = append(sent, e.Type+" "+one.Report.Subject)
		}
		if got := strings.Join(sent, ", "); got != want {
			t.Errorf("it sent %s, not %s", got, want)
		}
	}
}

func TestAnAlarmThatItsCrewReportsLateEndsWithItsRepeats(t *testing.T) {
	for repeats := range 2 {
		synctest.Test(t, func(t *testing.T) {
			s, alarm := besideCrew(t, "A-1"), sosText()
			for range 1 + repeats {
				s.deliver(s.next("", "cot/A-1-9-1-1", true, sosText()))
				time.Sleep(time.Hour)
			}
			s.deliver(s.next("Boat 1", "cot/a", true, alarm))
			if s.deliver(s.next("Boat 1", "cot/a", true, cancelText())); !strings.Contains(s.served(), `uid="A-1-9-1-1" type="b-a-o-can"`) {
				t.Errorf("with %d repeats, the post's copy stays", repeats)
			}
			time.Sleep(time.Second)
			s.deliver(s.next("", "cot/A-1-9-1-1", true, sosText()))
			s.expect(postsCopy)
		})
	}
}

func TestAReceiptFromAnEarlierConnectionIsAskedForAgain(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("", "", true, "evacuate"))
	s.deliver(s.next("", "sluice", true, "cross"))
	ids := s.messageIDs()
	s.deliver(s.next("", "sluice", false, "open"))
	s.atak = s.screen.watch(nil)
	s.screen.greet(s.atak, "A-2")
	s.screen.take(s.atak)
	c := s.client()
	hearAll(c, fromATAK(ids[1], "b-t-f-r", "<__chatreceipt/>"))
	s.release()
	s.release()
	asked := s.messageIDs()
	if len(asked) != 1 || len(c.courier.waiting.all()) != 1 {
		t.Fatalf("it got the lines %q, and %d orders are acknowledged", asked, len(c.courier.waiting.all()))
	}
	hearAll(c, chatOf(cot.Post.UID, "Command post", "ACK "+chatLine{id: ids[0]}.code()))
	if sent := c.courier.waiting.all(); len(sent) != 2 || sent[1].Order.Seq != 1 {
		t.Errorf("%d orders are acknowledged", len(sent))
	}
}

func TestATAKGetsAllThatDescribesAThing(t *testing.T) {
	s := newTablet(t)
	expect := func(sender, body, want string) {
		t.Helper()
		s.deliver(s.next(sender, "", false, body))
		if got := s.served(); !strings.Contains(got, want) {
			t.Errorf("%.200s lacks %s as %.500s", body, want, got)
		}
	}
	const feature, point = `{"type":"Feature","id":"a","properties":{"name":null,"color":%q},"geometry":%s}`, `{"type":"Point","coordinates":[5,51]}`
	for colour, rgb := range map[string]int{"ff0000": 0xff0000, " Crimson": 0xdc143c, "#ff0000ff": 0xff0000, "#f00": 0xff0000, "rgb(139, 0, 0)": 0x8b0000, "no such": 0x1e90ff} {
		expect("", fmt.Sprintf(feature, colour, point), fmt.Sprintf(`callsign="a"/><archive/><color argb="%d"`, rgb-1<<24))
	}
	expect("", fmt.Sprintf(feature, "", `{"type":"LineString","coordinates":[`+strings.Repeat("[5.00001,51.00001],", 5000)+"[6,52]]}"), "a (rough outline)")
	expect("Boat 1", fromATAK("m", "u-d-v-m", `<model name="UH-60"/>`), `<model name="UH-60"/>`)
	expect("Boat 1", fromATAK("b", "u-r-b-bullseye", `<bullseye bullseyeUID="c"/>`), `<bullseye bullseyeUID="crews/Boat 1/c"/>`)
}

func TestACrewThatPosesAsATrackerCannotEndItsAlarm(t *testing.T) {
	s, alarm := newTablet(t), sosText()
	s.deliver(s.next("", "cot/A-1-9-1-1", true, alarm))
	s.expect(postsCopy)
	s.deliver(s.next("Thief", "position", false, selfOf("A-1")))
	s.deliver(s.next("Thief", "cot/a", true, alarm))
	if s.deliver(s.next("Thief", "cot/a", true, cancelText())); strings.Contains(s.served(), `uid="A-1-9-1-1" type="b-a-o-can"`) {
		t.Error("it has ended it")
	}
}

func TestAnOrderThatBothSidesOfASplitCancelIsCancelledOnceInChat(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("", "s", true, "go"))
	first, second := s.next("", "s", true, ""), s.next("", "s", true, "")
	first.Removes, second.Removes, second.Recovered = true, true, true
	s.deliver(first)
	s.expect(fromPost+"go", fromPost+"CANCELLED: go")
	s.deliver(second)
	s.expect()
	s.screen.noteRead(s.atak, picture.ID(first))
	if s.release(); !slices.Contains(s.screen.justRead, second.Cursor) {
		t.Errorf("reading the first has acknowledged only %v", s.screen.justRead)
	}
	s.deliver(s.next("", "s", true, "stay"))
	third := s.next("", "s", true, "")
	third.Removes, third.Recovered = true, true
	s.deliver(third)
	s.expect(fromPost+"stay", fromPost+"CANCELLED: stay")
}

func TestTheSideThatLosesASplitReadsOneCancellation(t *testing.T) {
	s := newTablet(t)
	order := s.next("", "s", true, "go")
	s.deliver(order)
	ours, theirs := s.next("", "s", true, ""), s.next("", "s", true, "")
	ours.Removes, theirs.Removes = true, true
	theirs.Cursor.Term.Count++
	s.deliver(ours)
	s.expect(fromPost+"go", fromPost+"CANCELLED: go")
	s.screen.strand(order.Cursor.Seq)
	if s.deliver(theirs); strings.Contains(s.served(), "CANCELLED") {
		t.Error("it read the winner's too")
	}
}

func TestAnOrderThatTwoPostsInTurnCancelIsCancelledOnceInChat(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("", "s", true, "go"))
	first, second := s.next("", "s", true, ""), s.next("", "s", true, "")
	first.Removes, second.Removes = true, true
	second.Cursor.Term.Count++
	s.deliver(first)
	s.expect(fromPost+"go", fromPost+"CANCELLED: go")
	s.deliver(second)
	s.expect()
}
