package panel

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// The model takes random walks in which any message may be late or lost, any node may be frozen for any time, a post may start
// again at any time, and any disk may be wiped. Nobody is promoted. Its posts use the real Chair. A weakening breaks one rule,
// mostly by telling the Chair more than is true.
type weakening string

const (
	sound           weakening = "none"
	anyTwoAnswers   weakening = "any two answers open a term"
	majority        weakening = "most of the panel opens a term"
	stalePanel      weakening = "a candidate ignores its voters' newer panels"
	anyReceipt      weakening = "any witness's receipt counts"
	growAtOnce      weakening = "a newcomer counts before it is seated"
	shrinkAtOnce    weakening = "a member is dropped whatever the rest hold"
	noHandover      weakening = "a new term counts receipts before it is seated"
	handoverByAPair weakening = "a pair seats a new term"
	panelOfTwo      weakening = "a panel may have two members"
	bidderIgnored   weakening = "a candidate need not hear from an earlier bidder"
	bidderReplaced  weakening = "a voter remembers only the latest bidder"
	unseconded      weakening = "a bidder counts receipts before its second has the panel"
	anySecond       weakening = "a second answers for its bidder from a wiped disk"
	wipedDiskVotes  weakening = "a wiped disk keeps its name"
	anyCandidate    weakening = "a spare that is no heir takes over"
	wipedHeir       weakening = "an heir takes over from a wiped disk"
	leavesOnATimer  weakening = "a post leaves its panel when its rivals are slow"
	dropAtOnce      weakening = "an heir is no rival once a panel leaves it out"
	unrecordedHeir  weakening = "a post names an heir that it has not saved"
	silentRival     weakening = "a post resumes without its panel or its rivals"
	answersSuffice  weakening = "rivals that have answered need not save the new panel"
	allButOne       weakening = "all but one of the site stand in for the panel and the rivals"
	oneRoll         weakening = "the site's answers count however old they are"
)

// The first few nodes have a post's key.
const tablets, spares, mostTerms, steps = 7, 3, 5, 400

type named struct {
	term int
	by   site.ID
	Panel
}

func (a named) after(b named) bool {
	return a.term > b.term || a.term == b.term && a.ID.Serial > b.ID.Serial
}

// tablet is what a node has on its disk.
type tablet struct {
	Member
	promised int
	in       *post
	log      []int
	panel    named
	bidder   *post
	// led is its own last term, until it promises another's.
	led    *post
	rivals Lives
}

type seat struct {
	serial uint32
	Life
}

type post struct {
	*Chair   // once it has opened its term
	term     int
	reach    uint
	slowDisk bool
	panel    named

	// host is the node that it runs on, and as is that node's name then.
	host *tablet
	as   Member
	// far says that it asks to be remembered as a bidder.
	far, remembered bool
	second          Member

	answers       []tablet
	rolled        Lives  // the posts that had answered when it last asked all again
	seats         []seat // on their way
	log           []int
	first, marked int
	held          map[Member]int
}

type walk struct {
	*rand.Rand
	weakening
	tablets                 [tablets]tablet
	lossless                bool
	frozen                  uint
	posts                   []*post
	updates, wipes, bidOdds int
}

func shared(a, b []int) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// strands takes a walk, and reports whether some term opened without an update that an earlier one has marked.
func strands(random *rand.Rand, weak weakening) (stranded bool, takeovers int) {
	w := &walk{Rand: random, weakening: weak, bidOdds: 10 << random.IntN(4)}
	for i := range w.tablets {
		w.tablets[i].ID = site.ID(i)
	}
	first := w.bid(&w.tablets[0])
	first.term, first.host.promised = 0, 0
	w.open(first, Mandate{Rivals: Lives{first.as.Life()}, Forced: true})
	for range w.IntN(steps) {
		w.step()
	}
	w.tryEveryLastBid()
	for _, p := range w.posts {
		stranded = stranded || slices.ContainsFunc(w.posts, func(later *post) bool {
			return later.term > p.term && later.Chair != nil && !w.isForgotten(later) && shared(p.log, later.log) < p.marked
		})
		if p != first && p.marked > p.first {
			takeovers++
		}
	}
	return stranded, takeovers
}

// tryEveryLastBid adds the terms that any spare could now open with any set of nodes, each as if it were the only one.
func (w *walk) tryEveryLastBid() {
	before := w.tablets
	w.frozen, w.lossless = 0, true
	for host := range spares {
		for reach := range uint(1 << tablets) {
			if reach>>host&1 == 1 {
				continue
			}
			p := &post{term: math.MaxInt, reach: reach, panel: before[host].panel, host: &w.tablets[host], as: before[host].Member}
			if w.poll(p); p.Chair != nil {
				w.posts = append(w.posts, p)
			}
			w.tablets = before
		}
	}
}

// isForgotten reports that every disk which had heard of a term has been wiped, so that nobody can ever follow it.
func (w *walk) isForgotten(p *post) bool {
	return p.term != math.MaxInt && !slices.ContainsFunc(w.tablets[:], func(t tablet) bool { return t.promised >= p.term })
}

// bid is above all that the host has heard of, and perhaps below others. No two are equal.
func (w *walk) bid(host *tablet) *post {
	p := &post{
		term: (host.promised/mostTerms+1+w.IntN(3))*mostTerms + len(w.posts), panel: host.panel, held: map[Member]int{},
		host: host, as: host.Member, far: host.led == nil && w.IntN(2) == 0, second: w.tablets[w.IntN(tablets)].Member,
	}
	host.promised, w.posts = p.term, append(w.posts, p)
	return p
}

func (p *post) runs() bool { return p.host.Member == p.as && p.host.promised == p.term }

func (w *walk) step() {
	running := slices.DeleteFunc(slices.Clone(w.posts), func(p *post) bool { return !p.runs() })
	if len(w.posts) < mostTerms && (w.IntN(w.bidOdds) == 0 || len(running) == 0) {
		w.bid(&w.tablets[w.IntN(spares)])
	}
	if w.mayWipe(&w.tablets[w.IntN(tablets)], 200); w.IntN(40) == 0 {
		w.frozen = w.few() & w.some()
	}
	if len(running) == 0 {
		return
	}
	p := running[w.IntN(len(running))]
	if p.reach == 0 || w.IntN(15) == 0 {
		p.reach = w.some() | w.some()*(w.UintN(3)/2) | 1<<p.as.ID
	}
	switch {
	case !p.runs() || w.frozen>>p.as.ID&1 == 1:
	case p.Chair == nil:
		w.poll(p)
	default:
		w.lead(p)
		w.mark(p)
	}
}

func (w *walk) some() uint { return w.UintN(1 << tablets) }

func (w *walk) few() uint { return w.some() & w.UintN(1<<tablets) }

// talk reaches some of the nodes that are awake, and have promised no later term.
func (w *walk) talk(p *post, with func(*tablet)) {
	for i := range w.tablets {
		if t := &w.tablets[i]; p.reach&^w.frozen>>i&1 == 1 && t.promised <= p.term && (w.lossless || w.IntN(4) > 0) {
			t.promise(p)
			with(t)
		}
	}
}

func (t *tablet) promise(p *post) {
	if t.promised = p.term; t != p.host {
		t.led = nil
	}
}

func (w *walk) poll(p *post) {
	answer := func(t *tablet) {
		if !slices.ContainsFunc(p.answers, func(a tablet) bool { return a.ID == t.ID }) {
			if p.far && (t.bidder == nil || t.bidder.term <= t.panel.term || w.weakening == bidderReplaced) {
				t.bidder = p
			}
			p.answers = append(p.answers, *t)
		}
	}
	answer(p.host)
	w.talk(p, answer)
	var newest *post
	for _, a := range p.answers {
		if a.panel.after(p.panel) && w.weakening != stalePanel {
			p.panel = a.panel
		}
		if a.in != nil && (newest == nil || a.in.term > newest.term) {
			newest = a.in
		}
	}
	mandate, sure := w.mandate(p, newest)
	if !sure {
		return
	}
	if newest != nil {
		for _, a := range p.answers {
			p.first = max(p.first, shared(a.log, newest.log))
		}
		p.log = slices.Clone(newest.log[:p.first])
	}
	w.open(p, mandate)
}

// mandate has the rules of the election's.
func (w *walk) mandate(p *post, newest *post) (_ Mandate, sure bool) {
	var rivals, answered, posts Lives
	if led := p.host.led; led != nil && led == newest && p.panel.term <= led.term {
		rivals = p.host.rivals
	}
	for _, a := range p.answers {
		if answered = append(answered, a.Life()); a.ID < spares {
			posts = append(posts, a.Life())
		}
	}
	voters, remembering := w.voters(p)
	p.remembered = p.panel.Quorate(remembering)
	switch {
	case w.isQuorate(p, voters) && w.isHeir(p, answered):
		return Mandate{Panel: p.panel.Panel, Rivals: rivals, Forced: w.weakening == noHandover}, true
	case rivals != nil && len(answered) > Pair && (len(rivals.Without(answered)) == 0 || w.weakening == silentRival):
		m := Mandate{Rivals: rivals, Forced: w.weakening == answersSuffice}
		if len(p.panel.Heirs) > 0 {
			m.Panel = p.panel.Panel
		}
		return m, true
	}
	all := len(answered) == tablets || w.weakening == allButOne && len(answered) == tablets-1
	if all && len(posts.Without(p.rolled)) > 0 && w.weakening != oneRoll {
		p.rolled, p.answers, all = posts, nil, false
	}
	return Mandate{Rivals: posts}, all
}

func (w *walk) isQuorate(p *post, voters Members) bool {
	return p.panel.Quorate(voters) || w.weakening == anyTwoAnswers && len(voters) > 2 ||
		w.weakening == majority && 2*len(p.panel.Among(voters)) > len(p.panel.Members)
}

func (w *walk) isHeir(p *post, answered Lives) bool {
	return slices.ContainsFunc(p.panel.Heirs, func(heir Life) bool {
		return heir == p.as.Life() || heir.ID == p.panel.by && slices.Contains(answered, heir) ||
			w.weakening == anyCandidate && heir.ID != p.as.ID || w.weakening == wipedHeir && heir.ID == p.as.ID
	})
}

func (w *walk) open(p *post, mandate Mandate) {
	p.Chair = NewChair(p.as.Life(), mandate)
	p.host.led, p.host.rivals, p.host.in, p.host.log = p, mandate.Rivals, p, p.log
	if w.lossless {
		return
	}
	if p.slowDisk = w.IntN(4) == 0; w.IntN(2) == 0 { // most rules matter only if a term is cut off from its voters as it opens
		p.reach = w.some()&^p.reach | 1<<p.as.ID | 1<<p.second.ID | 1<<w.IntN(tablets)
	}
	w.steer(p)
	w.mayWipe(p.host, 12)
}

func (w *walk) voters(p *post) (voters, remembering Members) {
	for _, a := range p.answers {
		b := a.bidder
		if b == p {
			remembering = append(remembering, a.Member)
		}
		if b == nil || b == p || b.term <= p.panel.term || w.weakening == bidderIgnored || w.heardFor(p, b) {
			voters = append(voters, a.Member)
		}
	}
	return voters, remembering
}

func (w *walk) heardFor(p, bidder *post) bool {
	return slices.ContainsFunc(p.answers, func(a tablet) bool {
		return a.Member == bidder.as || a.Member == bidder.second || w.weakening == anySecond && a.ID == bidder.second.ID
	})
}

func (w *walk) lead(p *post) {
	switch w.IntN(8) {
	case 0:
		w.updates++
		p.log = append(p.log, w.updates)
		p.host.log = p.log
	case 1, 2:
		w.talk(p, func(t *tablet) {
			packets := len(p.log)
			if w.IntN(4) == 0 {
				packets = shared(t.log, p.log)
			}
			if t != p.host {
				t.in, t.log, p.held[t.Member] = p, p.log[:packets:packets], packets
			}
		})
	case 3, 4:
		w.talk(p, func(t *tablet) {
			if t == p.host && p.slowDisk && p.sitting && w.IntN(8) > 0 {
				return
			}
			t.panel, p.seats = p.panel, append(p.seats, seat{p.panel.ID.Serial, t.Life()})
			if p.remembered && !p.sitting && t.Member == p.second {
				w.mayWipe(t, 2)
			}
		})
		if w.IntN(4) > 0 {
			w.takeSeats(p)
		}
	case 5, 6:
		w.steer(p)
	case 7:
		p.host.rivals = p.Rivals()
		p.Recorded(p.Rivals())
	}
}

func (w *walk) takeSeats(p *post) {
	for _, s := range p.seats {
		if p.Seat(s.serial, s.Life); p.remembered && (s.Life == p.second.Life() || w.weakening == unseconded) {
			p.Seconded()
		}
	}
	p.seats = nil
	switch seated := p.counted.Lives().Among(p.seated); {
	case w.weakening == handoverByAPair && len(seated) >= Pair:
		p.Seconded()
	case w.weakening == leavesOnATimer && p.sitting && w.IntN(4) == 0:
		for _, rival := range p.rivals {
			p.Seat(p.serial, rival)
		}
	}
}

// steer wants any tablets and spares at all, and mostly those in reach.
func (w *walk) steer(p *post) {
	var wanted Members
	var heirs Lives
	least, others, absent := Least, w.few()&w.some(), w.few()&^p.reach
	if w.weakening == panelOfTwo {
		least = 2
	}
	for i, t := range w.tablets {
		if (p.reach|others)>>i&1 == 1 {
			wanted = append(wanted, t.Member)
		}
		if i < spares && absent>>i&1 == 0 {
			heirs = append(heirs, t.Life())
		}
	}
	if w.IntN(2) == 0 {
		wanted = wanted[max(0, len(wanted)-least):]
	}
	for len(wanted) < least {
		wanted = wanted.With(w.tablets[w.IntN(tablets)].Member)
	}
	holders := p.holders(max(p.marked, p.first))
	if w.weakening == shrinkAtOnce {
		holders = wanted
	}
	if w.weakening == unrecordedHeir {
		p.Recorded(p.Rivals())
	}
	if !p.Steer(wanted, holders, heirs) && !p.Asking() {
		return
	}
	if p.panel = (named{p.term, p.as.ID, p.Name()}); w.weakening == growAtOnce && p.sitting {
		p.counted = p.named
	} else if w.weakening == dropAtOnce {
		p.rivals = p.rivals.Without(p.leaving)
	}
}

func (w *walk) mayWipe(t *tablet, oneIn int) {
	if w.IntN(oneIn) > 0 || w.wipes == Pair { // with a third, every copy may be gone
		return
	}
	w.wipes++
	if *t = (tablet{Member: t.Member}); w.weakening != wipedDiskVotes {
		t.Disk++
	}
}

func (p *post) holders(packets int) (holders Members) {
	for member, held := range p.held {
		if held >= packets {
			holders = append(holders, member)
		}
	}
	return holders
}

func (w *walk) mark(p *post) {
	for packets := len(p.log); p.runs() && packets > p.marked && packets >= p.first; packets-- {
		if holders := p.holders(packets); len(holders.Among(p.Counted())) >= Pair || w.weakening == anyReceipt && p.sitting && len(holders) >= Pair {
			p.marked = packets
		}
	}
}

const walks = 1000

func TestNoWalkStrandsAMarkedUpdate(t *testing.T) {
	t.Parallel()
	takeovers := 0
	for seed := range uint64(walks * longtest.Seeds(10)) {
		stranded, count := strands(rand.New(rand.NewPCG(seed, 0)), sound)
		if takeovers += count; stranded {
			t.Fatalf("seed %d does", seed)
		}
	}
	if takeovers < walks/10 {
		t.Errorf("only %d later terms marked anything", takeovers)
	}
}

var deepWalks = flag.Uint64("walks", 0, "try the sound rules this many times, which should be more than any weakened rule needs to be caught")

func TestNoRareWalkStrandsAMarkedUpdate(t *testing.T) {
	if *deepWalks == 0 {
		t.Skip("pass -walks")
	}
	for first := uint64(0); first < *deepWalks; first += walks {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+walks; seed++ {
				if stranded, _ := strands(rand.New(rand.NewPCG(seed, 0)), sound); stranded {
					t.Fatalf("seed %d does", seed)
				}
			}
		})
	}
}

// Some take many walks, so each search begins at the seed that last caught it.
func TestEachWeakenedRuleIsCaught(t *testing.T) {
	for weak, first := range map[weakening]uint64{
		anyTwoAnswers: 11, majority: 2, stalePanel: 306, anyReceipt: 79, growAtOnce: 123, shrinkAtOnce: 249,
		noHandover: 812, handoverByAPair: 1797, panelOfTwo: 5831, bidderIgnored: 8815, bidderReplaced: 9619, unseconded: 1797,
		anySecond: 100143, wipedDiskVotes: 8, anyCandidate: 240, wipedHeir: 1573, leavesOnATimer: 60, dropAtOnce: 134,
		unrecordedHeir: 22762, silentRival: 1903, answersSuffice: 10181, allButOne: 85, oneRoll: 9058,
	} {
		t.Run(string(weak), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < first+500*walks; seed++ {
				if stranded, _ := strands(rand.New(rand.NewPCG(seed, 0)), weak); stranded {
					if stranded, _ = strands(rand.New(rand.NewPCG(seed, 0)), sound); stranded {
						t.Errorf("seed %d strands an update under the sound rules too", seed)
					}
					t.Logf("%q is caught by seed %d", weak, seed)
					return
				}
			}
			t.Error("no walk strands an update")
		})
	}
}

// A post that started again would hand the older panel on. That takes too many steps for a walk to find.
func TestANewcomerWaitsForThePostsOwnDisk(t *testing.T) {
	me, members := Life{ID: 9}, Members{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}
	chair := NewChair(me, Mandate{Panel: Panel{Members: members[:Least]}, Rivals: Lives{me}, Forced: true})
	chair.Steer(members, members, nil)
	serial := chair.Name().ID.Serial
	for _, who := range members.Lives().With(me) {
		if chair.Seat(serial, who); (len(chair.Counted()) > Least) != (who == me) {
			t.Errorf("with the seat of %d it counts %v", who.ID, chair.Counted().IDs())
		}
	}
}
