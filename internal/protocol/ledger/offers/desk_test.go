package offers

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/quorum"
	"tidecast/internal/protocol/ledger/repeat"
	"tidecast/internal/protocol/ledger/rescue"
	"tidecast/internal/protocol/ledger/table"
)

const capacity = 100

// office is a desk with its Node, and a History that is a list.
type office struct {
	*Desk
	History  // for what it is never asked
	now      time.Duration
	obstacle string
	final    bool
	unknown  repeat.Standing // of all that is not in log
	log      []packet.Record
}

func newOffice(count uint32) *office {
	o := new(office)
	o.Desk = NewDesk(o, [16]byte{}, capacity)
	o.Lead(&lineage.Term{Opening: message.Opening{Term: packet.Term{Count: count}}}, o)
	o.Subjects = emptyTable{}
	return o
}

// emptyTable has room for anything.
type emptyTable struct{ Subjects }

func (emptyTable) IsLoading() bool   { return false }
func (emptyTable) IsFarBehind() bool { return false }

func (o *office) Listed() []site.Member                    { return nil }
func (o *office) RosterRevision() int                      { return 0 }
func (o *office) Unlisted() []site.ID                      { return nil }
func (o *office) AuthorOf(string) (site.Member, bool)      { return site.Member{}, false }
func (o *office) UrgentIn(uint64) ([]Urgent, uint64, bool) { return nil, 0, true }
func (o *office) ReviewBy(time.Duration)                   {}
func (o *office) WentWithout(time.Duration) bool           { return false }
func (o *office) HasLeft(*site.Member) bool                { return false }
func (o *office) IsAppointed(*site.Member) bool            { return false }

func (o *office) NotLeading() Outcome                    { return Outcome{Verdict: Refused, Reason: "not the post"} }
func (o *office) Obstacle(time.Duration) string          { return o.obstacle }
func (o *office) Holds() int                             { return capacity }
func (o *office) Mending() bool                          { return !o.final }
func (o *office) HolesAreFinal(time.Duration) bool       { return o.final }
func (o *office) AwaitsBranch(time.Duration) bool        { return false }
func (o *office) KnownBranches() (bool, uint64)          { return false, 0 }
func (o *office) Add(packet.Publisher, uint64, uint64)   {}
func (o *office) Grace() time.Duration                   { return 0 }
func (o *office) TimeOfDay() time.Time                   { return time.Time{} }
func (o *office) Events(func() time.Time) *repeat.Events { return nil }
func (o *office) AddBroken(packet.Publisher, uint64)     {}

func (o *office) FindUpdate(_ time.Duration, r packet.Record) (uint64, repeat.Standing) {
	at := slices.IndexFunc(o.log, func(old packet.Record) bool { return old.Publisher == r.Publisher && old.Counter == r.Counter })
	switch {
	case at < 0:
		return 0, o.unknown
	case r.Body != nil && string(o.log[at].Body) != string(r.Body):
		return uint64(at + 1), repeat.Different
	}
	return uint64(at + 1), repeat.Present
}

func (o *office) HeardAllSince(_, _ time.Duration) bool { return o.final }
func (o *office) Rivals() (spare, revoked bool)         { return false, false }

func (o *office) Find(now time.Duration, r packet.Record, _ func(packet.Record) bool) (uint64, repeat.Standing) {
	return o.FindUpdate(now, r)
}

func (o *office) FindCounter(now time.Duration, publisher packet.Publisher, counter uint64) repeat.Standing {
	_, s := o.FindUpdate(now, packet.Record{Publisher: publisher, Counter: counter})
	return s
}

var unanswered = Outcome{Reason: "unanswered"}

func (o *office) offer(publisher byte, counter uint64, body string) *Outcome {
	outcome := new(unanswered)
	o.Offer(o.now, Offer{Publisher: packet.Publisher{publisher}, Counter: counter, Body: []byte(body), Resumes: true, Done: func(_ time.Duration, got Outcome) { *outcome = got }})
	return outcome
}

// insist offers an update again once its publisher's word for the one before would count.
func (o *office) insist(publisher byte, counter uint64, body string) *Outcome {
	o.offer(publisher, counter, body)
	o.now += unlikelyGapWait
	return o.offer(publisher, counter, body)
}

// number packs all that waits.
func (o *office) number() {
	o.Pack(o.now, 0, func(r packet.Record, from int, _ bool) (int, float64, uint64) {
		o.log = append(o.log, r)
		return len(r.Body) - from, float64(len(r.Body) - from), uint64(len(o.log))
	})
}

func TestARepeatSharesTheFateOfTheFirstAtEveryStage(t *testing.T) {
	o := newOffice(1)
	first, whileWaiting, other := o.offer('a', 1, "x"), o.offer('a', 1, "x"), o.offer('a', 1, "y")
	o.number()
	whileUnconfirmed := o.offer('a', 1, "x")
	if *first != unanswered || *whileUnconfirmed != unanswered || other.Verdict != Refused {
		t.Fatalf("before acceptance: %+v, %+v, %+v", first, whileUnconfirmed, other)
	}
	o.Accept(0, quorum.Position{Updates: 1})
	for _, again := range []*Outcome{whileWaiting, whileUnconfirmed, o.offer('a', 1, "x")} {
		if again.Verdict != Accepted || again.Cursor != first.Cursor || !again.Repeat || first.Repeat || len(o.log) != 1 {
			t.Errorf("after %+v came %+v", first, again)
		}
	}
}

func TestAnOfferThatIsAlikeIsARepeatWhateverItsBytes(t *testing.T) {
	o := newOffice(1)
	again := func() (outcome Outcome) {
		o.Offer(0, Offer{Publisher: packet.Publisher{'a'}, Counter: 1, Body: []byte("y"), Alike: true, Done: func(_ time.Duration, got Outcome) { outcome = got }})
		return outcome
	}
	first := o.offer('a', 1, "x")
	if got := again(); got.Verdict != Unknown || got.RetryAfter == 0 {
		t.Errorf("while the first waits: %+v", got)
	}
	o.number()
	o.Accept(0, quorum.Position{Updates: 1})
	if got := again(); got.Verdict != Accepted || got.Cursor != first.Cursor || !got.Repeat || len(o.log) != 1 {
		t.Errorf("after %+v came %+v", first, got)
	}
}

func TestALaterCounterNeverPassesARefusedOneEvenInTheNextTerm(t *testing.T) {
	o := newOffice(2)
	o.obstacle = "no witnesses"
	o.offer('a', 5, "x")
	o.obstacle = ""
	term := o.term
	o.Resign(0)
	o.Lead(term, o)
	if later := o.offer('a', 6, "y"); later.Verdict != Refused || later.RetryAfter == 0 {
		t.Fatalf("%+v", later)
	}
	o.insist('a', 5, "x")
	if o.offer('a', 6, "y"); o.Len() != 2 {
		t.Fatalf("in order, %d were taken", o.Len())
	}
}

func TestACounterWithNoneBeforeItIsAMistakeOnlyInASitesFirstTerm(t *testing.T) {
	for count, taken := range map[uint32]int{1: 0, 2: 1} {
		o := newOffice(count)
		o.final = true
		if outcome := o.insist('a', 7, "x"); o.Len() != taken || outcome.RetryAfter > 0 {
			t.Errorf("in term %d: %+v", count, outcome)
		}
	}
}

func TestOffersInAnyOrderAreTakenInTheirOwn(t *testing.T) {
	for seed := range uint64(50) {
		o, random := newOffice(2), rand.New(rand.NewPCG(seed, 0))
		for len(o.log) < 8 {
			o.now += time.Duration(random.Int64N(int64(2 * owedLife)))
			o.Offer(o.now, Offer{Counter: 1 + random.Uint64N(8), Done: ignoreOutcome})
			if o.number(); random.IntN(10) == 0 {
				term := o.term
				o.Desk = NewDesk(o, [16]byte{}, capacity)
				o.Lead(term, o)
			}
		}
		for i, r := range o.log {
			if r.Counter != uint64(i+1) {
				t.Fatalf("seed %d: update %d has number %d", seed, r.Counter, i+1)
			}
		}
	}
}

func TestOnlyAnOfferThatCannotComeOutIsRefused(t *testing.T) {
	for name, end := range map[string]func(*office){
		"the term ends":   func(o *office) { o.Resign(0) },
		"the post sticks": func(o *office) { o.Expire(MaxConfirm+1, MaxConfirm+1, 0) },
	} {
		o := newOffice(1)
		numbered := o.offer('a', 1, "x")
		o.number()
		if end(o); numbered.Verdict != Unknown || *numbered == unanswered || numbered.Untaken {
			t.Errorf("when %s: %+v", name, numbered)
		}
	}
	o := newOffice(1)
	early := o.offer('a', 1, "x")
	o.now = maxWait
	late := o.offer('a', 2, "y")
	o.Expire(maxWait+1, 0, 0)
	if o.number(); early.Verdict != Refused || late.Verdict != Refused || len(o.log) > 0 {
		t.Errorf("after a long wait: %+v, %+v", early, late)
	}
}

func TestNothingThatAHoleMayHoldIsTakenWhileItCouldBeMended(t *testing.T) {
	for _, want := range []struct {
		standing      repeat.Standing
		final, isNew  bool
		taken         bool
		whenRecovered rescue.Fate
	}{
		{repeat.Unindexed, true, true, false, rescue.Busy},
		{repeat.Unreadable, false, false, false, rescue.InHole},
		{repeat.Unreadable, true, false, false, rescue.Taken},
		{repeat.Untraced, false, false, false, rescue.InHole},
		{repeat.Untraced, false, true, true, rescue.InHole},
		{repeat.Untraced, true, false, false, rescue.Taken},
	} {
		o := newOffice(2)
		o.unknown, o.final = want.standing, want.final
		var outcome Outcome
		taken := o.Offer(0, Offer{Counter: 1, New: want.isNew, Done: func(_ time.Duration, got Outcome) { outcome = got }})
		if taken != want.taken || outcome.Untaken == taken || outcome.Verdict != Unknown {
			t.Errorf("%+v: %+v", want, outcome)
		}
		if fate := o.Recover(0, packet.Record{Publisher: packet.Publisher{'r'}, Counter: 1}, rescue.Heard{}, 0.5); fate != want.whenRecovered {
			t.Errorf("%+v: a stranded update's fate is %v", want, fate)
		}
	}
}

func TestAnEarlierCounterStaysBehindALaterOneOnlyWhileThatWaits(t *testing.T) {
	o := newOffice(2)
	o.insist('a', 7, "x")
	if earlier := o.offer('a', 1, "y"); earlier.Verdict != Unknown || o.Len() != 1 {
		t.Fatalf("%+v", earlier)
	}
	o.Expire(o.now+maxWait+1, 0, 0)
	if o.offer('a', 1, "y"); o.Len() != 1 {
		t.Fatal("it is held up by an update that was refused")
	}
}

type fullTable struct{ emptyTable }

func (fullTable) Reserve(time.Duration, string, int, table.Need) (bool, error) {
	return false, errors.New("full")
}

func TestAnEventThatAFullStateRefusesStillTellsWhatItIsAbout(t *testing.T) {
	o := newOffice(1)
	o.Subjects = fullTable{}
	label, body := packet.Label{Subject: "boat", Trailer: 2}, []byte("here@1")
	o.Offer(0, Offer{Publisher: packet.Publisher{'a'}, Counter: 1, Body: body, Label: label, MayLoseLabel: true, Done: func(time.Duration, Outcome) {}})
	o.number()
	offered, _ := packet.Record{Body: body}.WithLabel(label)
	whole, _ := offered.Event()
	if logged, _ := o.log[0].Event(); logged.About != whole.About || !whole.StandsFor(logged) || logged.StandsFor(whole) || !offered.SameButForLabel(o.log[0]) {
		t.Errorf("%+v was logged as %+v", whole, logged)
	}
}

func TestAPartThatWaitsForRoomHoldsUpNoRescue(t *testing.T) {
	o := newOffice(2)
	o.Bulk.Paused = true
	part := packet.Record{Counter: 1, Bulk: true, Body: []byte("part")}
	for part.Publisher[0] = range byte(4) {
		o.Offer(0, Offer{Publisher: part.Publisher, Counter: 1, Line: packet.Publisher{part.Publisher[0] / 2}, Bulk: true, Body: part.Body, Done: ignoreOutcome})
	}
	o.Recover(0, part, rescue.Heard{}, 0.5)
	if o.number(); o.Recover(0, part, rescue.Heard{}, 0.5) != rescue.Taken || len(o.log) != 1 || o.Wanted() {
		t.Errorf("the log has %v", o.log)
	}
}

// The body is changed behind the desk's back, which only a second search could notice.
func TestALongBodyIsSearchedOnceAndNotForEachOfItsPieces(t *testing.T) {
	const removal, piece = `<event uid="crews/boat" type="t-x-d-d"/>`, 10
	for first, later := range map[string]string{removal: strings.Repeat(" ", len(removal)), strings.Repeat(" ", len(removal)): removal} {
		o := newOffice(1)
		o.offer('a', 1, first)
		for n := range uint64(len(removal)/piece - 1) {
			o.Pack(o.now, n, func(r packet.Record, from int, _ bool) (int, float64, uint64) {
				if r.End != (first == removal) {
					t.Errorf("from byte %d of %q, whether it is an end is %v", from, first, r.End)
				}
				copy(r.Body, later)
				return piece, piece, 0
			})
		}
	}
}
