package uplink

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// holedStream lacks its first packets, and turns away what may be in them.
type holedStream struct{ longStream }

func (holedStream) HasRead(from uint64) bool { return from > 50 }

func (h holedStream) Offer(now time.Duration, offer ledger.Offer) {
	if offer.New {
		h.rig.Offer(now, offer)
	} else {
		offer.Done(now, ledger.Outcome{Verdict: ledger.Unknown, RetryAfter: time.Second})
	}
}

func TestAKeyedReportFromAnEmptyDiskIsNotTakenForNew(t *testing.T) {
	for _, c := range []struct {
		report          Report
		goes, mayRepeat bool
	}{
		{Report{Key: "k"}, false, false},
		{Report{Key: "k", Urgent: true}, true, true},
		{Report{Key: "k", New: true}, true, false},
		{Report{Key: "k", New: true, Urgent: true}, true, false},
		{Report{}, true, false},
	} {
		for _, restarts := range []bool{false, true} {
			r := newRig(t, 0)
			r.config.Stream = holedStream{longStream{r}}
			if must(t, r.send(c.report)); restarts {
				r.Uplink = New(0, r.config)
			}
			if r.wakeBetween(0, 4*time.Second); !c.goes {
				r.wakeBetween(4*time.Second, 2*orphanPatience)
			}
			if goes := len(r.offers) > 0; goes != c.goes || goes && r.offers[0].Label.MayRepeat != c.mayRepeat {
				t.Errorf("%+v was published as %+v", c.report, r.offers)
			}
		}
	}
}

func TestAnSOSThatAKeeperHasIsNotTakenForNewInALaterTerm(t *testing.T) {
	sender, links := newRig(t, 2), new(deafLinks)
	sender.config.Outbox = links
	must(t, sender.send(Report{Urgent: true}))
	if sender.wakeBetween(0, time.Second); !links.carried(0, kindWard) {
		t.Fatal("no neighbour has it")
	}
	sender.custody.send(time.Second, &sender.relay, true)
	post := newRig(t, 0)
	post.config.Stream, post.heard = lateTerm{holedStream{longStream{post}}}, packet.Origin{Seq: 100}
	post.hear(sender.relay.queues[lane{sender.config.Identity.ID, true}][0].raw)
	if post.wakeBetween(0, orphanPatience); len(post.offers) > 0 {
		t.Fatal("it did not wait for the history that may hold the keeper's copy")
	}
	if post.wakeBetween(orphanPatience, orphanPatience+2*time.Second); len(post.offers) != 1 || !post.offers[0].Label.MayRepeat {
		t.Errorf("%+v", post.offers)
	}
}

// lateTerm began after the hole.
type lateTerm struct{ holedStream }

func (lateTerm) Missing(from uint64) uint64 { return from }

func TestAKeyThatIsNewReplacesAPositionAtOnce(t *testing.T) {
	r := newRig(t, 2)
	must(t, r.send(Report{Subject: "at", Key: "1", New: true}), r.send(Report{Subject: "at", Key: "2", New: true}))
	if waiting, _ := r.Uplink.Waiting(); len(waiting) != 1 {
		t.Errorf("%+v", waiting)
	}
}

func TestNoPositionThatAKeeperHasIsCalledReplaced(t *testing.T) {
	r, links := newRig(t, 2), new(deafLinks)
	r.config.Outbox = links
	given := map[ID]bool{}
	for step := range 30 {
		now := time.Duration(step) * 2 * time.Minute
		r.Send(now, Report{Subject: "at", Body: []byte(strconv.Itoa(step))}, func(_ Entry, err error) { must(t, err) })
		for end := now + 2*time.Minute; now < end; now += time.Second {
			r.Wake(now)
			for _, message := range slices.Clone(links.sent[0]) {
				if message[0] == kindWard {
					id := r.notary.open(message[1:]).ID
					given[id] = true
					r.Heard(now, 0, append([]byte{kindKeeping}, encode(keeping{id, true})...))
				}
			}
			links.sent = [control.MaxPorts][][]byte{}
		}
		if step%7 == 0 {
			r.Uplink = New(now, r.config)
			r.Joined(now, 0, r.members[1].Member)
		}
	}
	for id := range given {
		if e := r.Find(id.String()); e.Fate != Queued {
			t.Errorf("%+v", e)
		}
	}
	if waiting, _ := r.Uplink.Waiting(); len(given) == 0 || len(waiting) > 4 {
		t.Errorf("a keeper has %d, and %d wait", len(given), len(waiting))
	}
}

func TestAKeeperTellsOfACopyThatThePostWillNotTake(t *testing.T) {
	keeper, post := newRig(t, 2), newRig(t, 0)
	raw := keeper.pieceOf(heading{ID: 2, premise: premise{After: 1}, Purpose: ofKept, Asks: true}, packet.Label{})
	keeper.Heard(0, 0, append([]byte{kindWard}, raw...))
	keeper.Wake(0)
	keeper.custody.send(time.Minute, &keeper.relay, true)
	if stuck := keeper.Stuck(); len(stuck) > 0 {
		t.Fatalf("%+v, though the post has said nothing", stuck)
	}
	keeper.Heard(0, 0, post.notary.sealAnswer(post.gate.take(0, post.notary.open(raw))))
	if stuck := keeper.Stuck(); len(stuck) != 1 || stuck[0].Sender != "a/b" || string(stuck[0].Start) != "help" || stuck[0].Why == "" || stuck[0].File == "" {
		t.Errorf("%+v", stuck)
	}
}

func TestARoutineReportThatOnlyAKeeperHadWaitsBrieflyForLostHistory(t *testing.T) {
	for name, c := range map[string]struct {
		report Report
		then   func(*rig)
		goes   bool
	}{
		"a note":     {Report{}, func(*rig) {}, true},
		"a position": {Report{Subject: "at"}, func(*rig) {}, true},
		"a used key": {Report{Key: "k"}, func(*rig) {}, false},
		"a restart":  {Report{}, func(r *rig) { r.Uplink = New(0, r.config) }, false},
		"an own try": {Report{}, func(r *rig) { r.custody.begin(0, r.custody.queues[0].reports[0]) }, false},
	} {
		sender, post := newRig(t, 2), newRig(t, 0)
		if must(t, sender.send(c.report)); sender.beside(0, time.Minute) != 1 {
			t.Fatal("no neighbour has it")
		}
		c.then(sender)
		sender.custody.queues[0].reports[0].startAgain()
		post.config.Stream, post.heard = lateTerm{holedStream{longStream{post}}}, packet.Origin{Seq: 100}
		sender.config.Stream = steadyStream{sender}
		links := sender.linkUphill()
		for now := time.Minute; now < time.Minute+2*orphanPatience; now += reviewGap {
			post.Wake(now)
			if links.carry(now, sender, post); now < time.Minute+orphanPatience && len(post.offers) > 0 {
				t.Fatalf("%s did not wait for the history that may hold the keeper's copy", name)
			}
		}
		if goes := len(post.offers) > 0; goes != c.goes || goes && !post.offers[0].Label.MayRepeat {
			t.Errorf("%s was published as %+v", name, post.offers)
		}
	}
}
