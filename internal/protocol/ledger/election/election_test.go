package election

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/ledgertest"
)

// member is an election with its Node, in a site of a post and five tablets.
type member struct {
	*ledgertest.Node
	*Election
	t        *testing.T
	site     []*ledgertest.Node
	record   Record
	promised packet.Term
	marked   uint64
	opened   *Opened
	told     map[control.Port][][]byte // what is flooded counts as told to MaxPorts
}

func newMember(t *testing.T, nodes []*ledgertest.Node, id int) *member {
	m := &member{Node: nodes[id], t: t, site: nodes, told: map[control.Port][][]byte{}}
	m.Election = New(host{m}, m.Keys, panel.NewClerk(nil, m.Keys, new(panel.Minutes), rand.NewChaCha8([32]byte{})), &m.record, m.Log, m.Folder, m, rand.NewChaCha8([32]byte{}))
	return m
}

type host struct{ m *member }

func (h host) Term() *lineage.Term                   { return h.m.Term() }
func (h host) LogTerm() packet.Term                  { return packet.Term{} }
func (h host) TimeOfDay() time.Time                  { return time.Time{} }
func (host) PostNow(time.Duration) time.Time         { return time.Time{} }
func (host) LacksPostsTime() bool                    { return false }
func (host) HeardLeastTime(time.Duration, time.Time) {}
func (h host) Marked() uint64                        { return h.m.marked }
func (h host) SkipOldHistory(uint64) uint64          { return 0 }
func (h host) Verifiable() store.Spans               { return store.Spans{{To: h.m.Log.End()}} }
func (h host) LooksCopied() bool                     { return false }
func (h host) BranchWaits() bool                     { return false }
func (h host) HeardCandidate(time.Duration, bool)    {}
func (h host) LooksBackdated() bool                  { return false }
func (h host) CanWrite() bool                        { return true }
func (h host) Shelved() bool                         { return false }
func (h host) Index(time.Duration, uint64) bool      { return true }
func (h host) SoundEnd() uint64                      { return h.m.Keys.SoundEnd(h.Term()) }
func (h host) Promised() packet.Term                 { return h.m.promised }
func (h host) LeasedUntil() time.Duration            { return 0 }
func (h host) FactsSaved() bool                      { return true }
func (h host) Align(time.Duration)                   {}
func (h host) Neighbours() []site.ID                 { return nil }
func (h host) Flood(_ control.Port, raw []byte)      { h.Tell(control.MaxPorts, 0, raw, control.Now) }
func (h host) Lead(_ time.Duration, opened Opened)   { h.m.opened = &opened }
func (h host) Resign(time.Duration)                  { h.m.opened = nil }

func (h host) Tell(port control.Port, _ uint64, raw []byte, _ control.Urgency) {
	h.m.told[port] = append(h.m.told[port], raw)
}

func (h host) Save(done store.Done) {
	m, promise := h.m, h.m.Keys.Ballot.Term
	m.Run(func() error { return nil }, func(now time.Duration, err error) {
		m.promised = promise
		if m.Answer(now); done != nil {
			done(now, err)
		}
	})
}

func (h host) Learn(now time.Duration, fact []byte) {
	if m := h.m; m.Keys.Apply(fact) {
		h.Save(nil)
		m.Learned(now)
		m.TakeEarlyCalls(now)
	}
}

func (m *member) run(span time.Duration) {
	for end := m.Now + span; m.Now < end; m.Now += newsGap {
		if m.Deadline() <= m.Now {
			m.Wake(m.Now)
		}
		if m.Work(); m.Check() != nil {
			m.t.Fatal(m.Check())
		}
	}
}

// restarted is a post that had 10 packets and tablets 1 to 4 for neighbours, and now has so many.
func restarted(t *testing.T, packets uint64) *member {
	nodes := ledgertest.Site(t, 6)
	ledgertest.OpenTerm(nodes)
	m := newMember(t, nodes, 0)
	m.record = Record{Ballot: m.Keys.SignBallot(m.Term().Term), Opening: m.Keys.Promise, HighWater: 10, Neighbours: []site.ID{1, 2, 3, 4}, Rivals: panel.Lives{{}}}
	m.Fill(packets)
	m.Start(0)
	return m
}

func (m *member) answeredBy(tablets int, packets uint64) {
	m.run(reviewGap)
	for _, n := range m.site[1 : 1+tablets] {
		answer := message.Answer{Poll: m.Keys.Ballot.Term, Term: m.Term().ID(), Voter: n.Keys.Me().ID, Packets: packets}
		held := stretch.Set{{Branch: answer.Term, To: packets}}
		m.HeardAnswer(m.Now, n.Keys.Sign(answer, held.Encode(answerRoom)))
	}
}

// This is the table under "Terms" in docs/design/durability.md.
func TestWhenAPostOpensItsTerm(t *testing.T) {
	const never, atOnce = time.Hour, time.Duration(0)
	for name, c := range map[string]struct {
		holds, theyHold uint64
		answers         int
		promoted        bool
		after           time.Duration
	}{
		"whole, with one answer":                  {10, 10, 1, false, never},
		"whole, without two last neighbours":      {10, 10, 2, false, neighbourPatience},
		"whole, without one":                      {10, 10, 3, false, atOnce},
		"short, without one tablet":               {5, 5, 4, false, never},
		"short, with every answer":                {5, 5, 5, false, atOnce},
		"short and promoted":                      {5, 5, 2, true, promotedQuiet},
		"promoted, with one answer":               {10, 10, 1, true, never},
		"old, while what they hold does not come": {10, 20, 5, false, never},
		"the same when promoted, and so gives up": {10, 20, 5, true, refillPatience},
	} {
		m := restarted(t, c.holds)
		if c.promoted && m.Promote(0) != nil {
			t.Fatal("it cannot be promoted")
		}
		m.answeredBy(c.answers, c.theyHold)
		if m.run(min(c.after, time.Minute) - 2*reviewGap); m.opened != nil {
			t.Errorf("%s: it opened too soon", name)
		}
		if m.run(4 * reviewGap); (m.opened == nil) != (c.after == never) {
			t.Errorf("%s: opened is %v", name, m.opened)
		} else if m.opened != nil && (m.Term().First != c.holds || m.HeardAll(m.Now) != (c.answers == 5) || m.record.Doubt != "") {
			t.Errorf("%s: it opened %+v with %+v", name, m.Term(), m.opened)
		}
	}
}

func TestAnAnswerInAnothersNameDoesNotCount(t *testing.T) {
	m := restarted(t, 5)
	m.answeredBy(4, 5)
	m.HeardAnswer(m.Now, m.site[1].Keys.Sign(message.Answer{Poll: m.Keys.Ballot.Term, Voter: 5}, nil))
	if m.run(time.Second); !m.Polling() || !m.Waiting().NeedsPromote || !slices.Equal(m.Waiting().Awaited, []site.ID{5}) {
		t.Fatalf("it has opened %v", m.opened)
	}
}

func TestNobodyHearsOfABallotBeforeItIsSaved(t *testing.T) {
	m := restarted(t, 10)
	m.Wake(0)
	if m.Wake(0); m.Keys.Ballot.Term.Count != 1 || len(m.told) > 0 {
		t.Fatalf("ballot %v is out", m.Keys.Ballot.Term)
	}
	if m.run(reviewGap); m.Keys.Ballot.Term.Count != 2 || len(m.told[control.MaxPorts]) != 1 {
		t.Fatalf("with the disk's work done the ballot is %v", m.Keys.Ballot.Term)
	}
}

func TestAPostGivesWayToAPromotedSpare(t *testing.T) {
	m := restarted(t, 10)
	m.answeredBy(5, 10)
	m.run(time.Second)
	spare := m.site[5].Keys
	spare.Appointment = spare.Me().AsSpare(m.Keys.Me()).Post.Appointment
	host{m}.Learn(m.Now, spare.SignBallot(packet.Term{Count: tenureLength + 1, Nonce: 1}))
	if m.run(time.Minute); m.opened != nil || m.Polling() || !m.Fenced() {
		t.Fatal("it goes on")
	}
}

func TestATabletAnswersOnlyOnceItsPromiseIsSavedAndRelaysEachAnswerOnce(t *testing.T) {
	const upstream = 3
	nodes := ledgertest.Site(t, 4)
	m, post, term := newMember(t, nodes, 1), nodes[0].Keys, packet.Term{Count: 1, Nonce: 1}
	m.HeardCall(0, upstream, post.Sign(message.Call{Term: term, Round: 1, Start: 1}, big.NewInt(0b011).Bytes())) // ahead of its ballot
	host{m}.Learn(0, post.SignBallot(term))
	if len(m.told[control.MaxPorts]) != 1 || len(m.told[upstream]) > 0 {
		t.Fatal("before the disk has worked, it is to pass the call on and no more")
	}
	m.Work()
	for _, voter := range []site.ID{2, 2, 3} { // the call does not ask for 3
		m.HeardAnswer(0, nodes[voter].Keys.Sign(message.Answer{Poll: term, Voter: voter}, nil))
	}
	var voters []site.ID
	for _, raw := range m.told[upstream] {
		answer, _, _ := message.Decode[message.Answer](raw)
		voters = append(voters, answer.Voter)
	}
	if !slices.Equal(voters, []site.ID{1, 2}) {
		t.Errorf("it sent the answers of %v", voters)
	}
}

func TestACallForTheNextWindowLeavesTheAnswersToTheLastOnTheirWay(t *testing.T) {
	const first, second = 2, 3
	nodes := ledgertest.Site(t, 4)
	m, post, term := newMember(t, nodes, 1), nodes[0].Keys, packet.Term{Count: 1, Nonce: 1}
	host{m}.Learn(0, post.SignBallot(term))
	m.HeardCall(0, first, post.Sign(message.Call{Term: term, Round: 1}, big.NewInt(0b1110).Bytes()))
	m.HeardCall(0, second, post.Sign(message.Call{Term: term, Round: 2, Start: callWindow}, big.NewInt(1).Bytes()))
	m.Work()
	m.HeardAnswer(0, nodes[2].Keys.Sign(message.Answer{Poll: term, Voter: 2}, nil))
	m.HeardCall(0, second, post.Sign(message.Call{Term: term, Round: 3, Start: 4}, big.NewInt(1).Bytes()))
	m.HeardAnswer(0, nodes[3].Keys.Sign(message.Answer{Poll: term, Voter: 3}, nil))
	if len(m.told[first]) != 2 || len(m.told[second]) != 0 {
		t.Errorf("%d answers went the way of their call, and %d the other way", len(m.told[first]), len(m.told[second]))
	}
}

func TestAnswersTakeTheNextWayThatTheirCallCameWhenALinkEnds(t *testing.T) {
	const first, second, later = 1, 2, 3
	nodes := ledgertest.Site(t, 5)
	m, post, term := newMember(t, nodes, 1), nodes[0].Keys, packet.Term{Count: 1, Nonce: 1}
	host{m}.Learn(0, post.SignBallot(term))
	call := post.Sign(message.Call{Term: term, Round: 1}, big.NewInt(0b11110).Bytes())
	answer := func(voter site.ID) {
		m.HeardAnswer(0, nodes[voter].Keys.Sign(message.Answer{Poll: term, Voter: voter}, nil))
	}
	m.HeardCall(0, first, call)
	m.HeardCall(0, second, call)
	m.Work()
	m.Left(first)
	answer(2)
	m.Left(second)
	answer(3)
	m.HeardCall(0, later, call)
	answer(4)
	for _, port := range []control.Port{first, second, later} {
		if len(m.told[port]) != 1 {
			t.Errorf("%d answers left by port %d", len(m.told[port]), port)
		}
	}
}
