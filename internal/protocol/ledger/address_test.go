package ledger

import (
	"strings"
	"testing"

	"tidecast/internal/base/packet"
)

func TestAPostThatCannotReadTheTeamsSaysThatItsOrderIsForEverybody(t *testing.T) {
	s := newStory(t, triangle)
	hidden := s.say(0, valueOf(1, 1, "road", "closed"))
	s.publisher('f').publish(packet.BlockSize)
	s.hide(hidden, 0, 1, 2)
	s.takeOver(0)
	order := Offer{Publisher: PublisherID{'o'}, Counter: 1, Urgent: true, Body: []byte("Go"), Label: packet.Label{To: packet.To("North")}}
	first, retry := s.say(0, order), s.say(0, order)
	if !strings.Contains(first.Reason, "EVERY crew") || !retry.Repeat || retry.Reason != first.Reason {
		t.Errorf("the publisher got %+v, and then %+v", first, retry)
	}
	if u, _ := s.nodes[0].ledger.UpdateAt(first.Cursor.Seq); !u.Label.IsForUnknown() {
		t.Errorf("readers get %+v", u)
	}
	order.Counter, order.Label.To = 2, ""
	if toAll := s.say(0, order); toAll.Reason != "" {
		t.Errorf("of an order to all it says %q", toAll.Reason)
	}
}
