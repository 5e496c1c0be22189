package election

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/ledgertest"
)

type hostAt struct {
	host
	at time.Time
}

func (h hostAt) TimeOfDay() time.Time { return h.at }

func TestOfTwoPromotionsMadeApartTheLaterHasTheLaterPlaces(t *testing.T) {
	var earlier packet.Term
	for second := range 20 {
		m := newMember(t, ledgertest.Site(t, 3), 0)
		at := time.Date(2030, 1, 31, 9, 0, second, 0, time.UTC)
		term := New(hostAt{host{m}, at}, m.Keys, nil, &m.record, m.Log, m.Folder, m, rand.NewChaCha8([32]byte{byte(second)})).nextTerm(true)
		if second > 0 && (term.Count != earlier.Count || !term.After(earlier)) {
			t.Fatalf("term %v came a second after %v", term, earlier)
		}
		earlier = term
	}
}
