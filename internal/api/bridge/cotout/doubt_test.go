package cotout

import (
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
)

// stamped is Boat 1's next report.
func (s *tablet) stamped(turn byte, subject, text string, mayRepeat bool) tidecast.Update {
	u := s.next("Boat 1", subject, subject != "position", text)
	u.Name[0], u.Stamp, u.MayRepeat, u.Unjudged = turn, tidecast.StampAt(time.Unix(int64(turn), 0)), mayRepeat, mayRepeat
	return u
}

func TestAnEndThatMayBeAnOldRetryCancelsNoAlarmAndIsToldOf(t *testing.T) {
	for subject, texts := range map[string][2]string{
		"cot/A-1-9-1-1": {sosText(), cancelText()},
		"sos":           {string(crew.Report{Kind: crew.SOS}.Encode()), string(crew.Report{Kind: crew.Safe}.Encode())},
	} {
		s := newTablet(t)
		s.deliver(s.stamped(1, subject, texts[0], false))
		s.screen.take(s.atak)
		s.deliver(s.stamped(2, subject, texts[1], true))
		if got := s.served(); strings.Contains(got, "b-a-o-can") || !strings.Contains(got, "NOT CONFIRMED, so the call stands") {
			t.Errorf("the client got %s", got)
		}
		s.deliver(s.stamped(3, subject, texts[1], false))
		if got := s.served(); !strings.Contains(got, "b-a-o-can") || strings.Contains(got, "b-a-o-tbl") {
			t.Errorf("after a sure end the client got %s", got)
		}
	}
}

func TestAPositionThatMayBeAnOldRetrySaysSo(t *testing.T) {
	s := newTablet(t)
	for turn, mayRepeat := range []bool{false, true, false} {
		s.deliver(s.stamped(byte(turn+1), "position", "51,5", mayRepeat))
		got := s.served()
		if strings.Contains(got, "MAY BE AN OLD REPORT") != mayRepeat || strings.Contains(got, "Boat 1 may not be where it is shown") != mayRepeat || !strings.Contains(got, `callsign="Boat 1"`) {
			t.Errorf("of position %d the client got %s", turn, got)
		}
	}
}
