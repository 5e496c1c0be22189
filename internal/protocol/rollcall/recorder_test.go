package rollcall

import (
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

type leadingStream struct{ *stream }

func (leadingStream) Leads() bool                             { return true }
func (leadingStream) OnUrgent(func(ledger.Update))            {}
func (leadingStream) Complete(at ledger.Cursor) ledger.Cursor { return at }

func TestAStandInsOwnAcknowledgementsAreConfirmedOnceTheyAreInSheets(t *testing.T) {
	r := newRig(t)
	config := *r.nodes[1]
	config.Stream, config.FS, config.Disk, config.Outbox = leadingStream{r.stream}, vfs.NewSim(0), instantDisk{}, mute{}
	post := New(config)
	const orders, lastWake = uint64(100), 5 * recordGap
	for seq := range orders {
		post.book.add(entryAt(seq+1, Acknowledged))
	}
	for now := time.Duration(0); now <= lastWake; now += recordGap {
		post.Wake(now)
		for seq := range orders {
			confirmed, saved := post.IsConfirmed(ledger.Cursor{Site: config.Identity.Site, Seq: seq + 1}), len(post.shelf.byOrder[nameAt(seq+1)]) > 0
			if confirmed != saved || now == lastWake && !saved {
				t.Fatalf("order %d at %v: confirmed %t, saved %t", seq+1, now, confirmed, saved)
			}
		}
	}
}

func TestAnAcknowledgementIsListedOnlyOnceItIsSaved(t *testing.T) {
	r := newRig(t)
	r.caller.take(r.acknowledgement(1, 1, 1))
	r.caller.take(r.acknowledgement(2, 2, 2))
	if roll := r.caller.show(2*gatherTime, r.roll, r.caller.members()); roll.States[0] != Missing || !roll.Gathering {
		t.Errorf("before it is saved, the state is %d and gathering is %t", roll.States[0], roll.Gathering)
	}
	r.caller.wake(leastGap + recordGap)
	if roll := r.caller.show(2*gatherTime, r.roll, r.caller.members()); roll.States[0] != Acknowledged || roll.Gathering {
		t.Errorf("once it is saved, the state is %d and gathering is %t", roll.States[0], roll.Gathering)
	}
}
