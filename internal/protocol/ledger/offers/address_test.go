package offers

import (
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/table"
)

type unreadTable struct{ Subjects }

func (unreadTable) HeldUnder(string) ([]table.Entry, bool) { return nil, false }

func TestAnOrderIsForEverybodyOnceItHasWaitedInVainForTheTeams(t *testing.T) {
	o := newOffice(1)
	o.Subjects = unreadTable{}
	order := Offer{Urgent: true, Label: packet.Label{To: packet.To("North")}}
	if err := o.address(0, &order); err == nil {
		t.Error("it has not waited")
	}
	if err := o.address(changesPatience, &order); err != nil || order.Label.For != "" {
		t.Errorf("it is for %q, %v", order.Label.For, err)
	}
}
