package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/ledger"
)

// placeSlack is how much older than its asking the updates of a reader from the latest may be. A node that has
// lost the post takes 5 s to say so, and the post as long to miss its witnesses.
const placeSlack = 2 * hearsay

// roamer is an application that reconnects to any node, with nothing but its last cursor.
type roamer struct {
	reader
	random *rand.Rand
	at     int
	// held is what it has read and not undone, after update number before.
	held   []heldUpdate
	before uint64
	// While it has no place: when it asked for the latest, and in which life of its node.
	askedAt time.Duration
	askedIn uint64
	// accepted has the publisher's last answer at each of its turns.
	accepted []ledger.Cursor
}

type heldUpdate struct {
	cursor ledger.Cursor
	hash   uint64
}

// scrutiny is what Options.Scrutiny adds to a run.
type scrutiny struct {
	truth   truth
	roamers [2]roamer // the second wants only the latest
}

func (c *scrutiny) sample(s *Sim) {
	if s.now%time.Second == 0 {
		c.truth.check(s)
	}
	for i := range c.roamers {
		r := &c.roamers[i]
		if r.random == nil {
			r.random = rand.New(rand.NewPCG(scenario.Draw(s.scenario.Seed, scenario.ForReaders), uint64(i)))
		}
		r.roam(s, i == 1)
	}
}

// roam fails a node that lets the reader skip or repeat an update, or cross a branch unknowingly.
func (r *roamer) roam(s *Sim, fromLatest bool) {
	r.accepted = append(r.accepted, s.publisher.lastAccepted)
	if r.random.IntN(4) == 0 {
		r.at = r.random.IntN(len(s.hosts))
		if fromLatest && (r.latest != nil || r.random.IntN(4) == 0) {
			r.reader, r.held, r.askedIn = reader{latest: new(ledger.Latest)}, nil, 0
		}
	}
	if h := s.hosts[r.at]; h.running() && (!fromLatest || r.latest != nil || r.askedIn > 0) {
		defer h.catch()
		h.stir()
		r.visit(h)
	}
}

func (r *roamer) visit(h *host) {
	if r.latest != nil && !r.place(h) {
		return
	}
	log := h.node.Ledger()
	updates, err := log.Read(r.cursor, readBatch, nil)
	if stranded, ok := errors.AsType[*ledger.StrandedError](err); ok {
		r.cursor, r.stranded, r.strandedBy = stranded.Resume, r.cursor.Term, log.Status(h.clock()).Term
		r.before = min(r.before, r.cursor.Seq)
		r.held = r.held[:min(r.cursor.Seq-r.before, uint64(len(r.held)))]
	}
	if len(updates) == 0 {
		return
	}
	h.checkReturn(&r.reader, updates[0].Cursor)
	if again, _ := log.Read(ledger.Cursor{Seq: max(r.cursor.Seq, 1) - 1}, 1, nil); len(again) > 0 && len(r.held) > 0 {
		if last := r.held[len(r.held)-1]; last != (heldUpdate{again[0].Cursor, record.Hash(again[0].Body)}) {
			panic(fmt.Errorf("a roaming reader that holds %+v was served with no notice, where the node has %+v", last.cursor, again[0].Cursor))
		}
	}
	for _, u := range updates {
		if u.Cursor.Seq != r.cursor.Seq+1 {
			panic(fmt.Errorf("a roaming reader got update %d after %d", u.Cursor.Seq, r.cursor.Seq))
		}
		r.cursor, r.held = u.Cursor, append(r.held, heldUpdate{u.Cursor, record.Hash(u.Body)})
	}
}

// place asks for the latest, and checks that the place is not before updates that were old by then.
func (r *roamer) place(h *host) (placed bool) {
	if r.askedIn != h.lives+1 {
		*r.latest, r.askedAt, r.askedIn = ledger.Latest{}, h.now, h.lives+1
	}
	log := h.node.Ledger()
	if r.cursor, placed, _ = log.Start(h.clock(), r.latest, h.node.Touch(h.clock())); !placed {
		return false
	}
	r.latest, r.before = nil, r.cursor.Seq
	old := r.accepted[max(r.askedAt-placeSlack, 0)/record.SampleEvery]
	if old.Term == log.Status(h.clock()).Term && old.Seq > r.cursor.Seq {
		panic(fmt.Errorf("a reader that asked for the latest at %v was placed at %d, though %d had been accepted long before", r.askedAt, r.cursor.Seq, old.Seq))
	}
	return true
}
