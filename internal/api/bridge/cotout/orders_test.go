package cotout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/base/cot"
)

const fromPost = "tidecast-post to A-2: "

func TestMissedOrdersComeInOrderOrTheCrewIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTablet(t)
		var orders []tidecast.Update
		for n := range 5 {
			orders = append(orders, s.next("", "", true, fmt.Sprint(n+1)))
		}
		s.Skip("2", false)
		s.Live(orders[2])
		s.Early(orders[1])
		s.Early(orders[0])
		s.WithPlace(func(p *backfill.Place) { p.Orders.Cursor = "2" })
		s.release()
		s.expect(fromPost+"1", fromPost+"2", fromPost+"3")

		s.Skip("4", false)
		s.Live(orders[4])
		time.Sleep(turnPatience)
		s.release()
		s.expect(fromPost + "5")
		s.Early(orders[3])
		s.WithPlace(func(p *backfill.Place) { p.Orders.Cursor = "4" })
		s.release()
		s.expect(fromPost+"4", "tidecast to All Chat Rooms: The order that has just come was given at Jan 1 00:00 UTC, BEFORE one that is above it in your chat. Go by the later one.")
	})
}

func (s *tablet) messageIDs() (ids []string) {
	for _, text := range s.screen.take(s.atak) {
		if e, _ := cot.Parse(text); e.IsChat() {
			ids = append(ids, e.UID[strings.LastIndex(e.UID, ".")+1:])
		}
	}
	return ids
}

func TestAReceiptCoversOneOrderAndThoseAboveItAreEachAskedFor(t *testing.T) {
	s := newTablet(t)
	at := time.Now()
	given := at.UTC().Format("Jan 2 15:04")
	for _, text := range []string{"one", "two", "three", "four"} {
		order := s.next("", "", true, text)
		order.Time = at
		s.deliver(order)
	}
	c := s.client()
	expectAcknowledged := func(want string) {
		t.Helper()
		var got []uint64
		for _, sent := range c.courier.waiting.all() {
			got = append(got, sent.Order.Seq)
		}
		if fmt.Sprint(got) != want {
			t.Fatalf("%v are acknowledged, and not %s", got, want)
		}
	}
	ids := s.messageIDs()
	one, two := chatLine{id: ids[0]}.code(), chatLine{id: ids[1]}.code()
	hearAll(c, fromATAK(ids[2], "b-t-f-r", "<__chatreceipt/>"))
	expectAcknowledged("[3]")
	s.release()
	asked := s.screen.take(s.atak)
	for i, want := range []string{`"one". To acknowledge it, send ACK ` + one, `"two". To acknowledge it, send ACK ` + two} {
		if len(asked) != 2 {
			t.Fatalf("it got %q", asked)
		}
		e, _ := cot.Parse(asked[i])
		if hearAll(c, fromATAK(e.UID[strings.LastIndex(e.UID, ".")+1:], "b-t-f-r", "<__chatreceipt/>")); !strings.HasSuffix(e.Remarks, want) {
			t.Errorf("it got %q", e.Remarks)
		}
	}
	expectAcknowledged("[3]")
	hearAll(c, chatOf("All Chat Rooms", "All Chat Rooms", " ack "+two+" "))
	expectAcknowledged("[3 2]")
	if s.screen.takeTypedReceipt(s.atak, "ACK "+two) {
		t.Error("it is acknowledged twice")
	}
	s.expect(`tidecast to All Chat Rooms: You have acknowledged the order given at `+given+` UTC, "two".`,
		"tidecast to All Chat Rooms: NOT ACKNOWLEDGED: no one order that waits here has the code "+two+". Check it, or use the map.")

	s.atak = s.screen.watch(nil)
	s.screen.greet(s.atak, "A-2")
	s.screen.take(s.atak)
	c = s.client()
	hearAll(c, chatOf(cot.Post.UID, "Command post", "ACK "+one))
	expectAcknowledged("[1]")
}

// slipsOf has each number that one digit too few, too many, wrong or swapped makes of another.
func slipsOf(number string) (all []string) {
	for i := range len(number) {
		all = append(all, number[:i]+number[i+1:])
		for _, digit := range strings.Split("0123456789", "") {
			all = append(all, number[:i]+digit+number[i+1:], number[:i]+digit+number[i:], number+digit)
		}
		if i > 0 {
			all = append(all, number[:i-1]+number[i:i+1]+number[i-1:i]+number[i+1:])
		}
	}
	return slices.DeleteFunc(all, func(slip string) bool { return slip == number })
}

func TestNoSlipInATypedReceiptAcknowledgesAnotherOrder(t *testing.T) {
	s := newTablet(t)
	for i := range 30 {
		s.deliver(s.next("", "", true, fmt.Sprint("order ", i)))
	}
	hearAll(s.client(), fromATAK(s.messageIDs()[29], "b-t-f-r", "<__chatreceipt/>"))
	s.release()
	asked := s.screen.take(s.atak)
	if len(asked) != 29 {
		t.Fatalf("it was asked about %d", len(asked))
	}
	for _, line := range asked {
		e, _ := cot.Parse(line)
		_, code, _ := strings.Cut(e.Remarks, "send ACK ")
		for _, slip := range slipsOf(code) {
			if s.screen.takeTypedReceipt(s.atak, "ACK "+slip) {
				t.Fatalf("ACK %s, typed for ACK %s, was taken", slip, code)
			}
			s.screen.take(s.atak)
		}
		if !s.screen.takeTypedReceipt(s.atak, "ACK "+code) {
			t.Errorf("ACK %s was refused", code)
		}
	}
}

func TestAClientThatIsSlowToSayWhoItIsCanStillAcknowledge(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("", "", true, "go"))
	s.atak = s.screen.watch(nil)
	s.screen.greet(s.atak, "")
	s.screen.keepUp()
	s.screen.greet(s.atak, "A-2")
	if ids := s.messageIDs(); len(ids) != 2 || ids[0] == ids[1] {
		t.Errorf("it got the messages %q", ids)
	}
}

func TestAnOrderThatIsRetriedAtTheNextPostComesOnce(t *testing.T) {
	s := newTablet(t)
	order := s.next("", "", true, "go")
	order.Name = tidecast.Name{1}
	s.deliver(order)
	s.screen.strand(0)
	order.Cursor.Term.Count++
	s.deliver(order)
	s.expect(fromPost + "go")
}

func TestATopicsNextMessageEndsNoOrderAndNoMarker(t *testing.T) {
	s := newTablet(t)
	for _, payload := range []string{`"text":"one"`, `"text":"two"`} {
		s.deliver(s.next("", "mqtt/t", true, `{"topic":"t",`+payload+`}`))
	}
	for _, payload := range []string{`{"lat":51,"lon":5}`, `{"lat":0,"lon":0}`, `{"lat":50,"lon":5},"arrived":"2001-01-01T00:00:00.000Z"`} {
		s.deliver(s.next("", "mqtt/t", false, `{"topic":"t","json":`+payload+`}`))
	}
	s.atak = s.screen.watch(nil)
	s.expect(`b-m-p-s-m t "t (last known)" at 51`)
	s.screen.greet(s.atak, "")
	s.expect("tidecast-post to All Chat Rooms: t: one", "tidecast-post to All Chat Rooms: t: two")
}

func TestAMarkerIsDeletedBeforeItBecomesAnArea(t *testing.T) {
	s := newTablet(t)
	for _, geometry := range []string{`"Point","coordinates":[5,51]`, `"Polygon","coordinates":[[[5,52],[6,52],[6,53],[5,52]]]`} {
		s.deliver(s.next("", "", false, `{"type":"Feature","id":"leak","geometry":{"type":`+geometry+`}}`))
	}
	s.expect(`b-m-p-s-m leak "leak" at 51`, "ends leak", `u-d-f leak "leak" at 52`)
	s.atak = s.screen.watch(nil)
	s.expect("ends leak", `u-d-f leak "leak" at 52`)
}

func TestATrackersNextPositionLeavesItsAlarmStanding(t *testing.T) {
	s := newStory(t)
	s.send("phone", "b-a-o-tbl", "alarm", "", time.Hour)
	s.send("phone", "a-f-G", "moved", "", time.Hour)
	s.expect(s.watch(nil), "alarm", "moved")
	s.send("phone", "b-a-o-can", "over", "", time.Hour)
	s.send("phone", "a-f-G", "moved", "", time.Hour)
	s.expect(s.watch(nil), "over", "moved")
}

func TestAnAlarmThatThePostHeardTooIsTheCrews(t *testing.T) {
	s, alarm := besideCrew(t, "A-1"), sosText()
	s.deliver(s.next("", "cot/A-1-9-1-1", true, alarm))
	s.deliver(s.next("Boat 1", "cot/a", true, alarm))
	s.expect(`b-a-o-tbl A-1-9-1-1 "OTTER-Alert" at 51.5`, raised1, "ends A-1-9-1-1")

	s, other := newTablet(t), strings.ReplaceAll(alarm, "A-1", "A-9")
	s.deliver(s.next("", "cot/A-9-9-1-1", true, other))
	s.deliver(s.next("Boat 1", "position", false, selfOf("A-9")))
	copied := s.next("Boat 1", "cot/b", true, other)
	copied.Time = copied.Time.Add(time.Minute)
	s.deliver(copied)
	s.expect(`b-a-o-tbl A-9-9-1-1 "OTTER-Alert" at 51.5`, `a-f-G-U-C crews/Boat 1 "Boat 1: OTTER" at 51.5`, strings.ReplaceAll(raised1, "A-1", "A-9"))
}

func TestAnAlarmFromATAKWithNoFixFollowsItsCrew(t *testing.T) {
	s := newTablet(t)
	s.deliver(s.next("Boat 1", "cot/a", true, strings.Replace(sosText(), `lat="51.5" lon="5.25"`, `lat="0" lon="0"`, 1)))
	s.screen.take(s.atak)
	s.deliver(s.next("Boat 1", "position", false, selfOf("A-1")))
	s.expect(raised1, `a-f-G-U-C crews/Boat 1 "Boat 1: OTTER" at 51.5`)
}
