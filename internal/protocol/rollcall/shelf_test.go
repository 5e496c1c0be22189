package rollcall

import (
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

func (r *rig) sheetOf(order ledger.Name, members ...site.Member) sheet {
	s := sheet{sheetHeading: sheetHeading{sheetID: sheetID{Order: order, Term: r.stream.TermID()}}, members: new(big.Int)}
	for _, m := range members {
		s.add(&m)
	}
	return r.nodes[0].signSheet(r.stream.post.SignSecret, s)
}

func TestAShelfLosesNoSavedSheetInAPowerCut(t *testing.T) {
	r := newRig(t)
	for seed := range uint64(10) {
		disk, random := vfs.NewSim(seed), rand.New(rand.NewPCG(seed, 0))
		var s shelf
		var members [4][]site.Member
		saved := map[sheetID]*big.Int{}
		for step := range site.ID(60) {
			if step == 0 || random.IntN(4) == 0 {
				disk.SetFault(nil)
				disk.PowerLoss()
				s = shelf{Config: &Config{FS: disk, Disk: instantDisk{}}}
				s.wake(0)
			}
			for id, want := range saved {
				if held := s.find(id); held == nil || held.members.Cmp(want) < 0 || s.slots > 2*int64(len(members)) {
					t.Fatalf("seed %d, step %d: it has %+v in %d slots", seed, step, held, s.slots)
				}
			}
			disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpSync && random.IntN(3) == 0 {
					return errors.New("the card is loose")
				}
				return nil
			})
			order := random.IntN(len(members))
			members[order] = append(members[order], site.Member{ID: step})
			one := r.sheetOf(ledger.Name{byte(order)}, members[order]...)
			s.put([]sheet{one}, func(_ time.Duration, err error) {
				if err == nil {
					saved[one.sheetID] = one.members
				}
			})
		}
	}
}

func TestAPostBelievesOnlyAnHonestPostsSheetOfTheSameMembers(t *testing.T) {
	for _, flaw := range []string{"none", "a thief's", "another member's number"} {
		r := newRig(t)
		member := r.nodes[1].Identity.Member
		if flaw == "another member's number" {
			member.ID = 2
		}
		r.caller.recorder.shelf.enter(r.sheetOf(r.roll.order.Name, member))
		if r.stream.stolen = flaw == "a thief's"; (len(r.listed()) == 1) != (flaw == "none") {
			t.Errorf("%s: it lists %v", flaw, r.listed())
		}
	}
}

type mute struct{}

func (mute) Tell(control.Port, uint64, []byte, control.Urgency) {}
func (mute) Waiting(control.Port) int                           { return 0 }

func TestThePostConfirmsAnAcknowledgementOnlyOnceItIsSaved(t *testing.T) {
	r, disk := newRig(t), vfs.NewSim(0)
	disk.SetCapacity(1)
	post := &r.caller.recorder
	post.FS, post.Disk, post.Outbox, post.relay.joined[0] = disk, instantDisk{}, mute{}, true
	p, _ := r.caller.take(r.acknowledgement(1, 1, 1))
	post.confirm(0, 0, p)
	post.wake(0)
	if post.wake(copyPatience); len(post.relay.down[0]) > 0 {
		t.Fatal("no disk has it")
	}
	for _, s := range post.saving.sheets {
		post.heardSaved(copyPatience, 0, s.tag())
	}
	if post.wake(2 * copyPatience); !slices.Equal(post.relay.down[0], p[:]) {
		t.Error("a neighbour has it, and it is not confirmed")
	}
}

func FuzzSheets(f *testing.F) {
	r := newRig(f)
	signed := r.sheetOf(ledger.Name{1}, r.nodes[1].Identity.Member)
	f.Add(signed.raw)
	f.Add(fillSlot(signed, 1))
	f.Fuzz(func(t *testing.T, raw []byte) {
		readSlot(append(slices.Clone(raw), make([]byte, slotSize)...)[:slotSize])
		_ = slices.Collect(readAnswers(raw))
		if _, sound := r.nodes[1].openSheet(raw); sound != slices.Equal(raw, signed.raw) {
			t.Error("a changed sheet passes for the post's, or the true one does not")
		}
	})
}

func TestAnAcknowledgementThatNamesAReportByItsPlaceIsListed(t *testing.T) {
	r := newRig(t)
	r.caller.recorder.shelf.enter(r.sheetOf(nameAt(7), r.nodes[1].Identity.Member))
	r.caller.recorder.shelf.enter(r.sheetOf(nameAt(8), r.nodes[2].Identity.Member))
	if !slices.Equal(r.listed(), []site.ID{1}) {
		t.Errorf("it lists %v", r.listed())
	}
}

func TestAShelfThatCouldNotBeReadIsReadLaterAndNeverWrittenOver(t *testing.T) {
	r, loose := newRig(t), errors.New("the card is loose")
	for name, fail := range map[string]func(*vfs.Sim, error){
		"opens": func(disk *vfs.Sim, err error) { disk.SetOpenFault(func(string) error { return err }) },
		"reads": func(disk *vfs.Sim, err error) { disk.SetFault(func(vfs.Op, string) error { return err }) },
	} {
		for _, putsFirst := range []bool{false, true} {
			disk, old, later := vfs.NewSim(0), r.sheetOf(ledger.Name{1}, site.Member{ID: 1}), r.sheetOf(ledger.Name{2}, site.Member{ID: 2})
			start := func() *shelf {
				s := &shelf{Config: &Config{FS: disk, Disk: instantDisk{}}}
				s.wake(0)
				return s
			}
			start().put([]sheet{old}, func(time.Duration, error) {})
			fail(disk, loose)
			s := start()
			if fail(disk, nil); s.find(old.sheetID) != nil {
				t.Fatalf("with failing %s the shelf was read", name)
			} else if putsFirst {
				s.put([]sheet{later}, func(time.Duration, error) {})
			}
			if s.wake(time.Second); s.find(old.sheetID) == nil || start().find(old.sheetID) == nil || s.deadline() != control.Never {
				t.Errorf("after failing %s the sheet is gone, or it goes on reading. It was written first: %t", name, putsFirst)
			}
		}
	}
}

func unsignedSheet(order int, term uint32, member site.ID) sheet {
	id := sheetID{Order: ledger.Name{1: byte(order), byte(order >> 8), 1}, Term: packet.Term{Count: term}, Part: uint8(member / sheetMembers)}
	s := sheet{sheetHeading: sheetHeading{sheetID: id}, members: new(big.Int)}
	s.add(&site.Member{ID: member, LinkKey: [32]byte{byte(member), byte(member >> 8)}})
	return s
}

func TestAShelfKeepsAsManyOrdersWhateverTheRosterAndHoweverManyThePosts(t *testing.T) {
	s := newRig(t).caller.recorder.shelf
	enter := func(order int) {
		for _, one := range []sheet{unsignedSheet(order, 1, 1), unsignedSheet(order, 1, 3100), unsignedSheet(order, 2, 1)} {
			s.enter(one)
		}
	}
	for order := range mostOrders {
		enter(order)
	}
	oldest, next := unsignedSheet(0, 1, 1).Order, unsignedSheet(1, 1, 1).Order
	if len(s.byOrder[oldest]) != 3 {
		t.Fatalf("the oldest order has %d of its 3 sheets", len(s.byOrder[oldest]))
	}
	if enter(mostOrders); len(s.byOrder[oldest]) != 0 || len(s.byOrder[next]) != 3 {
		t.Errorf("past the limit the oldest two have %d and %d", len(s.byOrder[oldest]), len(s.byOrder[next]))
	}
}

func TestAFullShelfDropsTheOldestOrderUnlessOneTabletFloodsIt(t *testing.T) {
	s := newRig(t).caller.recorder.shelf
	for order := range mostOrders {
		s.enter(unsignedSheet(order, 1, site.ID(1+order/(mostOrders-1))))
	}
	if s.enter(unsignedSheet(mostOrders, 1, 2)); s.find(unsignedSheet(mostOrders-1, 1, 2).sheetID) == nil {
		t.Error("a crew's second order has pushed out its first")
	}
	for order := range 2000 {
		s.enter(unsignedSheet(2*mostOrders+order, 1, 3))
	}
	if s.find(unsignedSheet(1000, 1, 1).sheetID) == nil {
		t.Error("made-up orders have pushed out a thousand true ones")
	}
}

func TestAListThatThePostMayHaveForgottenIsNeverFinal(t *testing.T) {
	r := newRig(t)
	r.roll.order.Cursor.Term, r.caller.newest = r.stream.TermID(), nil
	isGathering := func() bool { return r.caller.show(time.Hour, r.roll, r.caller.members()).Gathering }
	if isGathering() {
		t.Fatal("with room on the shelf it is not final")
	}
	for order := range mostOrders {
		r.caller.recorder.shelf.enter(unsignedSheet(order, 1, 1))
	}
	if !isGathering() {
		t.Error("with a full shelf it is final")
	}
}
