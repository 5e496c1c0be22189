package cotout

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/cot"
)

func TestAnEventThatIsTooLongForATAKIsCutShortOrNamed(t *testing.T) {
	const cut = "(This was too long for ATAK, and its details are left out.) "
	s, ballast := newStory(t), strings.Repeat(`<link point="51,5"/>`, 4000)
	w := s.watch(nil)
	s.send("road", "b-m-r", "short", "", time.Hour)
	s.send("road", "b-m-r", "long", ballast, time.Hour)
	s.send("boat", "a-f-G", "here", ballast, time.Hour)
	s.send("sos", "b-a-o-tbl", "sinking", ballast, time.Hour)
	s.send("sos", "b-a-o-can", "", ballast, time.Hour)
	s.send("chat", "b-t-f", "hello", ballast, time.Hour)
	for _, event := range w.notices {
		if len(event) > cot.MaxEvent {
			t.Errorf("it is sent %d bytes", len(event))
		}
	}
	s.expect(w, "short", "deletes road", `"road" is too long for ATAK. Look for it on the tidecast map.`, cut+"here", cut+"sinking", "cancels sos", "chat: "+cut+"hello")
}
