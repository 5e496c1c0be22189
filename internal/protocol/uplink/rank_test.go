package uplink

import (
	"errors"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/table"
)

// oldReportWins has the post get a report, and then the piece of an older one that a neighbour has kept. Their sender restarts so often in between.
func oldReportWins(t *testing.T, urgent bool, restarts int) bool {
	t.Helper()
	sender, post := newRig(t, 1), newRig(t, 0)
	send := func(urgent bool) []byte {
		sender.custody.recallStranded(0)
		if err := sender.send(Report{Subject: "at", Urgent: urgent}); err != nil {
			t.Fatal(err)
		}
		queued := sender.custody.reportsOf(lane{sender.config.Identity.ID, urgent})
		return sender.custody.cut(queued[len(queued)-1], 0, new(Entry), false).raw
	}
	old, newer := send(true), send(urgent)
	for range restarts {
		sender.Uplink = New(0, sender.config)
		newer = send(urgent)
	}
	post.hear(newer)
	if post.hear(old); len(post.offers) != 2 {
		t.Fatalf("two pieces gave %+v", post.offers)
	}
	var entries [2]table.Entry
	for i, offer := range post.offers {
		record, _ := packet.Record{Origin: packet.Origin{Seq: uint64(i + 1)}}.WithLabel(offer.Label)
		entries[i], _ = table.NewEntry(packet.Entry{Record: record}, 0)
	}
	return entries[1].After(entries[0]) || !entries[0].After(entries[1])
}

func TestAKeeperThatMissedANewerReportCannotReplaceIt(t *testing.T) {
	for restarts := range 20 {
		if oldReportWins(t, true, restarts) || oldReportWins(t, false, restarts) {
			t.Errorf("it does after %d restarts", restarts)
		}
	}
}

func TestWhatARunHasHeardOrdersItAfterALostDisk(t *testing.T) {
	r := newRig(t, 1)
	var last packet.Tick
	for _, heard := range []packet.Origin{{Seq: 5}, {Seq: 6}, {Seq: 900}, {Term: packet.Term{Count: 2}, Seq: 3}} {
		r.config.FS, r.heard = vfs.NewSim(1), heard
		for range 3 {
			r.Uplink = New(0, r.config)
			if err := r.send(Report{Subject: "at"}); err != nil || r.custody.ranks.last.Compare(last) <= 0 {
				t.Fatalf("%v after %v: %v", r.custody.ranks.last, last, err)
			}
			last, r.heard = r.custody.ranks.last, packet.Origin{}
		}
		if files, _ := r.config.FS.List(); len(files) != 4 {
			t.Errorf("one report, its receipt, the fates and the runs take %q", files)
		}
	}
}

func TestARankFollowsOneThatItsSenderHasSeen(t *testing.T) {
	r, seen := newRig(t, 1), packet.Tick{Heard: packet.Origin{Seq: 9}, Generation: 7, Number: 50, Run: 1}
	r.custody.seeRank(packet.Rank{Tick: seen})
	for _, u := range []*Uplink{r.Uplink, New(0, r.config)} {
		if next := u.custody.ranks.next(r.heard); next.Tick.Compare(seen) <= 0 {
			t.Errorf("%v does not follow %v", next, seen)
		}
	}
}

func TestRanksGoOnFromAReportInTheArchive(t *testing.T) {
	r, photo := newRig(t, 1), Report{Body: make([]byte, packet.MaxUpdate)}
	r.acceptAll(t, []Report{{Subject: "at"}, photo, photo, photo, photo})
	if first, next := r.custody.ranks.last, New(0, r.config).custody.ranks.next(r.heard); next.Tick.Compare(first) <= 0 {
		t.Errorf("%v does not follow %v", next, first)
	}
}

// nextTick is that of a report which the node sends once it has heard of so many packets.
func (r *rig) nextTick(t *testing.T, heard uint64) packet.Tick {
	t.Helper()
	r.heard = packet.Origin{Seq: heard}
	if err := r.send(Report{Subject: "at"}); err != nil {
		t.Fatal(err)
	}
	return r.custody.ranks.last
}

func TestRanksOutlastADamagedListOfRuns(t *testing.T) {
	for _, length := range []int64{0, 10, 60} {
		r := newRig(t, 1)
		r.nextTick(t, 100)
		older := r.nextTick(t, 900)
		file, err := r.config.FS.Open(runsName, false)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(file.Truncate(length), file.Close()); err != nil {
			t.Fatal(err)
		}
		if r.Uplink = New(0, r.config); r.nextTick(t, 0).Compare(older) <= 0 {
			t.Errorf("with %d bytes of the list left, the older report ranks higher", length)
		}
	}
}
