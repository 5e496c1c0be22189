package rollcall

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

type instantDisk struct{ ledger.Disk }

func (instantDisk) Run(work func() error, done func(time.Duration, error)) { done(0, work()) }

func nameAt(seq uint64) ledger.Name { return packet.NameByPlace(packet.Origin{Seq: seq}) }

func entryAt(seq uint64, state State) entry {
	return entry{Name: nameAt(seq), First: packet.Origin{Seq: seq}, Place: packet.Origin{Seq: seq}, State: state}
}

func TestABookThatWouldNotOpenIsReadSoonAfterItsDiskRecovers(t *testing.T) {
	disk, order := vfs.NewSim(0), nameAt(7)
	config := &Config{FS: disk, Disk: instantDisk{}}
	saved := book{Config: config, entries: []entry{{Name: order, State: Acknowledged}}, unsaved: true}
	saved.wake(0)

	disk.SetOpenFault(func(string) error { return errors.New("too many open files") })
	b := book{Config: config}
	if b.wake(0); b.state(order) != Missing {
		t.Fatal("the book opened")
	}
	disk.SetOpenFault(nil)
	if b.wake(time.Second); b.state(order) != Acknowledged {
		t.Errorf("a second later the order is %v", b.state(order))
	}
}

func TestTheBookKeepsEveryAcknowledgementUntilThePostHasIt(t *testing.T) {
	b := book{Config: newRig(t).nodes[1], onAcknowledgement: func(time.Duration, ledger.Name) {}}
	for seq := uint64(4 * mostKept); seq > 0; seq-- {
		if b.add(entryAt(seq, Acknowledged)); seq < 4*mostKept {
			b.noteConfirmed(0, nameAt(seq))
		}
	}
	if len(b.entries) > 2*mostKept || b.state(nameAt(1)) != Acknowledged || b.state(nameAt(4*mostKept)) != Acknowledged {
		t.Errorf("it has %d entries, from %+v", len(b.entries), b.entries[0])
	}
}

func TestTheFifthReleasesBookOpens(t *testing.T) {
	saved, _ := hex.DecodeString("02" + strings.Repeat("00000001"+"0000000000000002"+"0000000000000007", 2) + "0102030405060708" + "02")
	place, trueName := packet.Origin{Term: packet.Term{Count: 1, Nonce: 2}, Seq: 7}, ledger.Name{1}
	var b book
	if b.takeIn(saved); b.state(packet.NameByPlace(place)) != Acknowledged {
		t.Errorf("%+v", b.entries)
	}
	if b.add(entry{Name: trueName, Place: place, State: Received}); b.state(trueName) != Acknowledged {
		t.Errorf("a crew's report has %+v", b.entries)
	}
}

func TestOrdersThatAreOnlyReceivedGiveWayOnAFullDisk(t *testing.T) {
	disk := vfs.NewSim(0)
	disk.SetCapacity(64 << 10)
	b := book{Config: &Config{FS: disk, Disk: instantDisk{}}, saving: []entry{entryAt(1, Acknowledged)}}
	for seq := range uint64(mostKept) {
		b.add(entryAt(seq+1, Received))
	}
	b.save(0, func(_ time.Duration, err error) {
		if again := (book{Config: b.Config}); errors.Join(err, again.open()) != nil || again.state(nameAt(1)) != Acknowledged {
			t.Error(err)
		}
	})
}

func TestANodeThatCannotReadItsBookListsNothingAsAFact(t *testing.T) {
	disk := vfs.NewSim(0)
	config := &Config{FS: disk, Disk: instantDisk{}}
	saved := book{Config: config, entries: []entry{entryAt(7, Acknowledged)}, unsaved: true}
	saved.wake(0)
	disk.SetOpenFault(func(string) error { return errors.New("input/output error") })
	r := RollCall{book: book{Config: config}}
	r.book.wake(0)
	if places, err := r.Acknowledgements(); err == nil {
		t.Errorf("it lists %v", places)
	}
}

func TestReadingOldOrdersDoesNotPushTheNewestOutOfTheBook(t *testing.T) {
	var b book
	b.add(entryAt(10*mostKept, Received))
	for seq := range uint64(3 * mostKept) {
		b.add(entryAt(seq+1, Received))
	}
	if b.state(nameAt(10*mostKept)) != Received || b.state(nameAt(3*mostKept)) != Received {
		t.Errorf("it has %d entries, from %+v", len(b.entries), b.entries[0])
	}
}
