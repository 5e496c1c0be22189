package repeat

import (
	"strconv"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// The post judges a stranded update at once if it has no hole, so what was missed must not outlast the hole.
func TestAHoleIsReadAsSoonAsItIsMended(t *testing.T) {
	const hole = 2 * packet.BlockSize
	x, _ := spareWith(t, hole)
	x.ReadUpTo(0, logPackets)
	x.Lead(&syncing{logPackets})
	branch, stranded := packet.Term{Count: 2, Nonce: 2}, reading(1)
	x.terms.Add(message.Opening{Term: branch, Parent: term})
	stranded.Recovered, stranded.Origin = true, packet.Origin{Term: branch, Seq: 1}
	events, packer := x.Events(func() time.Time { return time.Time{} }), packet.NewPacker(packet.Capacity, term)
	for _, want := range []uint64{hole, 0} {
		for !events.ReadFor(0, stranded) {
		}
		if end, _ := events.HoleFor(stranded); end != want {
			t.Fatalf("it has not read the packets before %d, want %d", end, want)
		}
		for n := range uint64(hole) {
			packer.Start(n, n)
			packer.Add(reading(n+1), 0, false)
			x.node.Log.Put(0, n, packer.Append(nil))
		}
	}
}

// Each keyed request is a publisher of its own, so no version makes an earlier one needless.
func TestVersionsGrowWithTheSubjectsAndNotWithTheirUpdates(t *testing.T) {
	const subjects, rounds = 4000, 40
	x, _ := spareWith(t, 0)
	x.ReadUpTo(0, logPackets)
	x.Lead(&syncing{logPackets})
	events, seq := x.Events(func() time.Time { return time.Unix(1e9, 0) }), uint64(logPackets)
	for round := range byte(rounds) {
		for subject := range subjects {
			r, _ := packet.Record{Publisher: packet.Publisher{round}, Counter: uint64(subject + 1)}.WithLabel(packet.Label{Subject: strconv.Itoa(subject)})
			seq++
			events.Add(r, seq, term, seq)
		}
	}
	kept := 0
	for subject := range subjects {
		c := events.subjects.get(xxhash.Sum64String(strconv.Itoa(subject)))
		if kept += len(c.versions); c.holder.publisher[0] != rounds-1 || !c.partial {
			t.Fatalf("subject %d has %+v", subject, c)
		}
	}
	if kept > mostVersions+subjects {
		t.Errorf("it keeps %d versions", kept)
	}
}
