package quorum

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/ledgertest"
)

// tablet is node 1 as a Replica, linked to the post and to nodes 2 and 3.
type tablet struct {
	*ledgertest.Node
	*Witness
	nodes   []*ledgertest.Node
	mark    uint64
	members panel.Members
	told    map[control.Port][][]byte
}

func newTablet(t *testing.T) *tablet {
	nodes := ledgertest.Site(t, 7)
	ledgertest.OpenTerm(nodes)
	w := &tablet{Node: nodes[1], nodes: nodes, told: map[control.Port][][]byte{}}
	w.Witness = NewWitness(w, w.Keys, w.Log)
	for _, id := range []int{0, 2, 3} {
		w.Joined(peerOf(nodes[id]))
	}
	return w
}

func (w *tablet) Panel() panel.Members                   { return w.members }
func (w *tablet) Disk() message.Disk                     { return 0 }
func (w *tablet) Marked() uint64                         { return w.mark }
func (w *tablet) Vouchable(time.Duration) (uint64, bool) { return w.Log.Unsynced(0), w.OnDuty() }
func (w *tablet) CheckFirst(time.Duration) bool          { return false }
func (w *tablet) Save(done store.Done)                   { w.Run(func() error { return nil }, done) }
func (w *tablet) CanWrite() bool                         { return w.Log.Err() == nil }
func (w *tablet) RetryLater(time.Duration)               {}

func (w *tablet) Tell(port control.Port, _ uint64, raw []byte, _ control.Urgency) {
	w.told[port] = append(w.told[port], raw)
}

func (w *tablet) asked(by control.Port, serial uint32, reach uint8) {
	w.HeardDuty(by, message.Encode(message.Duty{Term: w.Term().Term, Serial: serial, Reach: reach}, nil))
	w.Assign(0, message.Beat{})
}

// all decodes what a port has been told of one kind.
func all[T message.Fields](w *tablet, port control.Port) (told []T) {
	for _, raw := range w.told[port] {
		if message.KindOf(raw) == message.KindRelayed {
			raw = raw[:len(raw)-1]
		}
		if fields, _, ok := message.Decode[T](raw); ok {
			told = append(told, fields)
		}
	}
	return told
}

func last[T message.Fields](w *tablet, port control.Port) (fields T) {
	if told := all[T](w, port); len(told) > 0 {
		return told[len(told)-1]
	}
	return fields
}

func TestADutyIsHandedOnOneShorterAndEndsWithItsLink(t *testing.T) {
	w := newTablet(t)
	w.asked(2, 1, 2)
	w.asked(0, 2, 3)
	w.asked(0, 1, 9) // overtaken on its way
	if back, on := last[message.Duty](w, 0).Reach, last[message.Duty](w, 3).Reach; back != 0 || on != 2 {
		t.Fatalf("it asks the post for %d hops, and node 3 for %d", back, on)
	}
	w.Left(0)
	w.Left(2)
	if w.Assign(0, message.Beat{}); w.OnDuty() || last[message.Duty](w, 3).Reach != 0 || w.Check() != nil {
		t.Fatal("the duty has outlived those who gave it")
	}
}

func TestAReceiptSaysOnlyWhatIsOnTheDisk(t *testing.T) {
	w := newTablet(t)
	expect := func(held, marked uint64) {
		t.Helper()
		if r := last[message.Receipt](w, 0); r.Held != held || r.Marked != marked {
			t.Fatalf("it vouches for %+v", r)
		}
	}
	w.asked(0, 1, 1)
	w.Fill(10)
	w.Vouch(0)
	expect(0, 0)
	w.Work()
	expect(10, 0)

	w.mark = 10
	w.Vouch(0)
	expect(10, 0)
	w.Work()
	expect(10, 10)

	w.Folder.SetFault(func(vfs.Op, string) error { return syscall.EIO })
	w.Fill(20)
	w.Vouch(0)
	w.Work()
	expect(10, 10)
}

func TestARelayPassesOnOnlyWhatCanMatterAndAgainToANewUpstream(t *testing.T) {
	w := newTablet(t)
	w.asked(0, 1, 3)
	for id, held := range []uint64{4: 20, 5: 30, 6: 10}[4:] {
		w.Relay(3, relayed(w.nodes[4+id], site.ID(4+id), held, 1))
	}
	w.Relay(3, relayed(w.nodes[5], 5, 30, 1))
	w.asked(2, 1, 4)
	for _, port := range []control.Port{0, 2} {
		if told := all[message.Relayed](w, port); len(told) != 2 || told[0].Held != 20 || told[1].Held != 30 {
			t.Errorf("node %d was told %+v", port, told)
		}
	}
}

// The post once counted it as three hops away, forgot it at each review, and refused updates until it had asked further.
func TestAWitnessBehindTheOnlyNeighbourStaysInTheSmallestCircle(t *testing.T) {
	w, c := newTablet(t), newCount(t)
	w.asked(0, 1, c.Reach(1))
	w.Relay(3, relayed(w.nodes[3], 3, 30, 1))
	c.Heard(0, peerOf(w.Node), w.told[0][len(w.told[0])-1], 30)
	if c.Reach(1); c.Witnesses(0) != 1 {
		t.Fatal("it is forgotten")
	}
}
