package voucher

import (
	"testing"

	"tidecast/internal/protocol/store"
)

// fillingLog holds one run of packets.
type fillingLog struct {
	Log
	store.Span
}

func (l *fillingLog) CountWithin(from, to uint64) uint64 {
	return store.Spans{l.Span}.Within(store.Span{From: from, To: to})
}

func TestAGapThatTakesHoursToFillCostsFewVouchers(t *testing.T) {
	const packets, perLook = 1 << 20, 512
	log := &fillingLog{Span: store.Span{From: packets, To: packets}}
	b, vouched, vouchers := &Book{log: log, suspect: store.Spans{{To: packets}}}, uint64(packets), 0
	look := func() {
		if todo := (store.Spans{{From: log.From, To: vouched}}); !b.letsGather(todo) {
			vouched, vouchers = log.From, vouchers+1
		}
	}
	for log.From > packets/2 {
		log.From -= perLook
		look()
	}
	if look(); vouchers > 30 || vouched != log.From {
		t.Errorf("it has signed %d, and once the gap stood still at %d they reached %d", vouchers, log.From, vouched)
	}
}
