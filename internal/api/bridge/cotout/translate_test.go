package cotout

import (
	"testing"

	"tidecast/internal/base/crew"
)

func TestAnOrderIsShownInWordsHoweverItWasSaved(t *testing.T) {
	s := newTablet(t)
	for body, want := range map[string]string{
		"Leave\vnow":                   "Leave\nnow",
		"Leave\r\n\x1a":                "Leave",
		"Go\x00":                       "Go",
		"\xef\xbb\xbfBrücke":           "Brücke",
		"\xff\xfeG\x00\xfc\x00\n\x00":  "Gü",
		"\xfe\xff\x00G\x00\xfc":        "Gü",
		"Leave sector\x1e4 by the\aA1": "Leave sector 4 by the A1",
	} {
		s.deliver(s.next("", "", true, body))
		s.expect("tidecast-post to A-2: " + want)
	}
	s.deliver(s.next("", "", true, "\xff\xd8\xff\xe0\x00\x10JFIF\x00\x01"))
	s.expect("tidecast-post to A-2: A photo or other file of 12 bytes, which ATAK is not shown. It is update 8.")
}

func TestACancellationHasTheWordsOfItsOrder(t *testing.T) {
	s := newTablet(t)
	for _, text := range []string{"Go north", "Go south"} {
		s.deliver(s.next("", "orders/1", true, text))
		cancel := s.next("", "orders/1", true, "")
		cancel.Removes = true
		s.screen.take(s.atak)
		s.deliver(cancel)
		s.expect("tidecast-post to A-2: CANCELLED: " + text)
	}
}

func TestACallForHelpWithNoFixIsShownWhereItsCrewIs(t *testing.T) {
	const said = "crews/Boat 1 to All Chat Rooms: SOS.  (It has no GPS fix.)"
	const alarm, unit = `b-a-o-tbl crews/Boat 1/sos "Boat 1-Alert" at `, `a-f-G-U-C crews/Boat 1 "Boat 1" at `
	sos := string(crew.Report{Kind: crew.SOS}.Encode())
	s := newTablet(t)
	s.deliver(s.next("Boat 1", "position", false, "50, 5"))
	s.expect(unit + "50")
	s.deliver(s.next("Boat 1", "sos", true, sos))
	s.expect(alarm+"50", said)

	s = newTablet(t)
	s.deliver(s.next("Boat 1", "sos", true, sos))
	s.expect(alarm+"0", said)
	s.deliver(s.next("Boat 1", "position", false, "51, 5"))
	s.expect(alarm+"51", unit+"51")
	s.deliver(s.next("Boat 1", "sos", true, string(crew.Report{Kind: crew.Safe}.Encode())))
	s.screen.take(s.atak)
	s.deliver(s.next("Boat 1", "position", false, "52, 5"))
	s.expect(unit + "52")
}
