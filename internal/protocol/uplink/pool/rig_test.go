package pool

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/carrier"
	"tidecast/internal/protocol/uplink/gate"
	"tidecast/internal/protocol/uplink/journal"
	"tidecast/internal/protocol/uplink/try"
	"tidecast/internal/testkit/partytest"
)

// world has some tablets, and a post that accepts what a test tells it to.
type world struct {
	testing.TB
	now     time.Duration
	members []*site.Identity
	tablets []*tablet
	// term is the stream's. It has left every earlier one, which was a thief's if isStolen.
	term                              packet.Term
	seq                               uint64
	isStolen, isDismissed, isFounding bool
	revoked                           string
	logged                            ledger.Update // the only one that can be read
}

// tablet is a pool, and all that it needs.
type tablet struct {
	*Pool
	*world
	identity *site.Identity
	files    *vfs.Sim
	quota    int64
	lives    byte
	skew     time.Duration
	jobs     []func()
	hangs    bool
	hasWay   bool
	parcels  []carrier.Parcel
	links    [control.MaxPorts]*tablet
	inbox    []func()
	frames   int // that it has sent
}

var errNoAnswer = errors.New("no answer")

func newWorld(t testing.TB) *world {
	members, err := site.Generate(rand.NewChaCha8([32]byte{}), []string{site.PostName, "a/b", "c", "d"})
	if err != nil {
		t.Fatal(err)
	}
	return &world{TB: t, members: members, term: packet.Term{Count: 1, Nonce: 1}}
}

func (w *world) add(identity *site.Identity, files *vfs.Sim) *tablet {
	n := &tablet{world: w, identity: identity, files: files}
	w.tablets = append(w.tablets, n)
	return n
}

// next starts another tablet, which has heard a clock.
func (w *world) next() *tablet {
	n := w.add(w.members[len(w.tablets)+1], vfs.NewSim(uint64(len(w.tablets))))
	return n.restart().greet()
}

func newTablet(t testing.TB) *tablet { return newWorld(t).next() }

func (n *tablet) restart() *tablet {
	n.lives, n.jobs, n.parcels, n.inbox = n.lives+1, nil, nil, nil
	for port, peer := range n.links {
		if n.links[port] = nil; peer != nil {
			peer.links[peer.portTo(n)] = nil
		}
	}
	n.Pool = New(n.now, Config{
		Identity: n.identity, Notary: try.NewNotary(n.identity, partytest.Verifier()), FS: n.files, Disk: n, UrgentDisk: n, WardDisk: n, Quota: n.quota,
		Random: rand.NewChaCha8([32]byte{n.lives, byte(n.identity.ID)}), Stream: stream{n.world}, Outbox: radio{n}, Carrier: porter{n}, Spreader: porter{n},
		WallClock: func() time.Time { return time.Unix(1.9e9, 0).Add(n.now + n.skew) },
	})
	return n
}

// greet has the tablet meet one whose clock says nothing.
func (n *tablet) greet() *tablet {
	const port = control.MaxPorts - 1
	n.Joined(n.now, port, n.members[0].Member)
	n.Heard(n.now, port, []byte{kindClock})
	n.Left(n.now, port)
	n.wait(0)
	return n
}

func (n *tablet) portTo(peer *tablet) control.Port {
	return control.Port(slices.Index(n.links[:], peer))
}

func (n *tablet) link(peer *tablet) {
	here, there := n.portTo(nil), peer.portTo(nil)
	n.links[here], peer.links[there] = peer, n
	n.Joined(n.now, here, peer.identity.Member)
	peer.Joined(n.now, there, n.identity.Member)
}

func (w *world) wait(span time.Duration) {
	for end := w.now + span; ; {
		due := control.Never
		for _, n := range w.tablets {
			inbox := n.inbox
			if n.inbox = nil; !n.hangs {
				inbox, n.jobs = append(inbox, n.jobs...), nil
			}
			for _, do := range inbox {
				do()
			}
			if n.Deadline() <= w.now {
				n.Wake(w.now)
			}
		}
		for _, n := range w.tablets {
			if due = min(due, n.Deadline()); len(n.inbox) > 0 || len(n.jobs) > 0 && !n.hangs {
				due = 0
			}
		}
		if w.now = max(w.now, min(due, end)); due > end {
			return
		}
	}
}

// offer returns what the caller has been told so far.
func (n *tablet) offer(report Report) (answer func() (Entry, error)) {
	entry, err := Entry{}, errNoAnswer
	n.Send(n.now, report, func(e Entry, refusal error) { entry, err = e, refusal })
	n.wait(0)
	return func() (Entry, error) { return entry, err }
}

func (n *tablet) try(report Report) error {
	_, err := n.offer(report)()
	return err
}

func (n *tablet) send(report Report) Entry {
	n.Helper()
	entry, err := n.offer(report)()
	if err != nil {
		n.Fatal(err)
	}
	return entry
}

func (n *tablet) fate(e Entry) Fate { return n.Find(e.ID.String()).Fate }

// sending lists the tries that the carrier has.
func (n *tablet) sending() (tries []*try.Try) {
	for _, parcel := range n.parcels {
		t, err := n.Notary.Open(n.Notary.Self, parcel.Data)
		if err != nil {
			n.Fatal(err)
		}
		tries = append(tries, t)
	}
	return tries
}

func (n *tablet) wantSending(want ...string) {
	n.Helper()
	var got []string
	for _, t := range n.sending() {
		got = append(got, string(t.Body[:min(len(t.Body), 12)]))
	}
	if !slices.Equal(got, want) {
		n.Errorf("it sends %q, and not %q", got, want)
	}
}

// accept has the post accept all that the tablet sends.
func (n *tablet) accept() {
	for n.wait(0); len(n.parcels) > 0; n.wait(0) {
		n.seq++
		answer := gate.Answer{At: ledger.Cursor{Term: n.term, Seq: n.seq}}
		n.Answered(n.now, hashOf(n.parcels[0]), answer.Fields().Append(nil))
	}
}

// leaveBranch has the stream go on without all that it has accepted.
func (w *world) leaveBranch(isStolen bool) {
	w.term, w.isStolen = packet.Term{Count: w.term.Count + 1, Nonce: w.term.Nonce + 1}, isStolen
	w.wait(0)
}

func (n *tablet) journalFiles() []string {
	names, _ := n.files.List()
	return slices.DeleteFunc(names, func(name string) bool { return !journal.IsFile(name) })
}

func failing(which vfs.Op, err error) vfs.Fault {
	return func(op vfs.Op, _ string) error {
		if op == which {
			return err
		}
		return nil
	}
}

func (n *tablet) Run(work func() error, done func(time.Duration, error)) {
	n.jobs = append(n.jobs, func() { done(n.now, work()) })
}

type stream struct{ *world }

func (s stream) Epoch() uint64                                      { return s.term.Nonce }
func (s stream) LastMark() packet.Origin                            { return packet.Origin{Term: s.term} }
func (s stream) MarkedPackets() uint64                              { return 0 }
func (s stream) ReadablePackets() uint64                            { return 0 }
func (s stream) Ends(uint64) iter.Seq2[ledger.Cursor, packet.Piece] { return nil }
func (s stream) UpdateAt(seq uint64) (ledger.Update, bool) {
	return s.logged, seq == s.logged.Cursor.Seq
}
func (s stream) HasLeft(at ledger.Cursor) bool   { return at.Term != s.term }
func (s stream) Withholds(at ledger.Cursor) bool { return s.isStolen && s.HasLeft(at) }
func (s stream) IsDismissed(ledger.Cursor) bool  { return s.isDismissed }
func (s stream) SawFounding() bool               { return s.isFounding }
func (s stream) Shuns(member *site.Member) bool  { return member.Name == s.revoked }

type radio struct{ n *tablet }

func (r radio) Tell(port control.Port, _ uint64, message []byte, _ control.Urgency) {
	if len(message) > control.MaxMessage {
		r.n.Fatalf("a message of %d bytes", len(message))
	}
	if peer := r.n.links[port]; peer != nil {
		r.n.frames++
		from := peer.portTo(r.n)
		peer.inbox = append(peer.inbox, func() { peer.Heard(peer.now, from, message) })
	}
}

func (r radio) Waiting(port control.Port) int { return len(cmp.Or(r.n.links[port], r.n).inbox) }
func (radio) Withdraw(control.Port, uint64)   {}
func (radio) Link(control.Port) control.Link  { return control.Link{Goodput: 400} }

// porter is the carrier and the spreader.
type porter struct{ n *tablet }

func hashOf(p carrier.Parcel) carrier.Hash {
	sum := sha256.Sum256(p.Data[:min(len(p.Data), 600)])
	return carrier.Hash(sum[:])
}

func (p porter) Send(_ time.Duration, parcel carrier.Parcel) carrier.Hash {
	p.n.parcels = append(p.n.parcels, parcel)
	return hashOf(parcel)
}

func (p porter) Cancel(hash carrier.Hash) {
	if at := slices.IndexFunc(p.n.parcels, func(parcel carrier.Parcel) bool { return hashOf(parcel) == hash }); at >= 0 {
		p.n.parcels = slices.Delete(p.n.parcels, at, at+1)
	}
}

func (p porter) HasLeft(hash carrier.Hash) bool { return p.n.hasWay && hash != carrier.Hash{} }
func (p porter) HasWay() bool                   { return p.n.hasWay }
func (porter) HasRoom(carrier.Parcel) bool      { return true }
func (porter) Spread(time.Duration, *try.Try)   {}
func (porter) Unsaved(*try.Try)                 {}
func (porter) Settled(packet.Publisher)         {}
