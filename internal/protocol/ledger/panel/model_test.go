package panel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// The model takes random walks in which any message may be late or lost, any post may stop or go on at any time, and any disk
// may be wiped. Its posts use the real Chair. A weakening breaks one rule, mostly by telling the Chair more than is true.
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
)

const tablets, mostTerms, steps = 6, 5, 400

type named struct {
	term   int
	serial uint32
	Members
}

func (a named) after(b named) bool { return a.term > b.term || a.term == b.term && a.serial > b.serial }

type tablet struct {
	Member
	promised, term int
	log            []int
	panel          named
	bidder         *post
}

type post struct {
	*Chair // once it has opened its term
	term   int
	reach  uint
	panel  named

	// host is the tablet that a spare runs on, if it asks to be remembered as a bidder, and as is its name then.
	host       *tablet
	as         Member
	remembered bool
	second     Member

	answers       []tablet
	log           []int
	first, marked int
	held          map[Member]int
}

type walk struct {
	*rand.Rand
	weakening
	tablets [tablets]tablet
	posts   []*post
	panels  []named
	updates int
}

func shared(a, b []int) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// strands takes a walk, and reports whether some term opened without an update that an earlier one has marked.
func strands(random *rand.Rand, weak weakening) (stranded bool, takeovers int) {
	w := &walk{Rand: random, weakening: weak, panels: []named{{Members: Members{{ID: 0}, {ID: 1}, {ID: 2}}}}}
	if weak == panelOfTwo {
		w.panels[0].Members = w.panels[0].Members[:2]
	}
	for i := range w.tablets {
		w.tablets[i] = tablet{Member: Member{ID: site.ID(i)}, panel: w.panels[0]}
	}
	for range steps {
		w.step()
	}
	for i, p := range w.posts {
		stranded = stranded || slices.ContainsFunc(w.posts[i+1:], func(later *post) bool { return later.Chair != nil && shared(p.log, later.log) < p.marked })
		if i > 0 && p.marked > p.first {
			takeovers++
		}
	}
	return stranded, takeovers
}

func (w *walk) step() {
	if len(w.posts) == 0 || len(w.posts) < mostTerms && w.IntN(50) == 0 {
		w.posts = append(w.posts, &post{term: len(w.posts) + 1, panel: w.panels[w.IntN(len(w.panels))], held: map[Member]int{}})
		if p := w.posts[len(w.posts)-1]; w.IntN(2) == 0 {
			p.host = &w.tablets[w.IntN(tablets)]
			p.as, p.second, p.host.promised = p.host.Member, w.tablets[w.IntN(tablets)].Member, p.term
		}
	}
	w.mayWipe(&w.tablets[w.IntN(tablets)], 200)
	p := w.posts[w.IntN(len(w.posts))]
	if w.IntN(2) == 0 {
		p = w.posts[max(0, len(w.posts)-1-w.IntN(2))]
	}
	if p.reach == 0 || w.IntN(25) == 0 {
		p.reach = w.UintN(1<<tablets) | 1<<w.IntN(tablets)
	}
	if p.host != nil && (p.host.Member != p.as || p.host.promised > p.term) {
		return // it is gone, or has resigned
	} else if p.Chair == nil {
		w.poll(p)
	} else {
		w.lead(p)
		w.mark(p)
	}
}

// talk reaches some of the tablets that have promised no later term.
func (w *walk) talk(p *post, with func(*tablet)) {
	for i := range w.tablets {
		if t := &w.tablets[i]; p.reach>>i&1 == 1 && t.promised <= p.term && w.IntN(4) > 0 {
			t.promised = p.term
			with(t)
		}
	}
}

func (w *walk) poll(p *post) {
	w.talk(p, func(t *tablet) {
		if !slices.ContainsFunc(p.answers, func(a tablet) bool { return a.ID == t.ID }) {
			if p.host != nil && (t.bidder == nil || t.bidder.term <= t.panel.term || w.weakening == bidderReplaced) {
				t.bidder = p
			}
			p.answers = append(p.answers, *t)
		}
	})
	newestTerm := 0
	for _, a := range p.answers {
		if newestTerm = max(newestTerm, a.term); a.panel.after(p.panel) && w.weakening != stalePanel {
			p.panel = a.panel
		}
	}
	voters, remembering := w.voters(p)
	if !p.panel.Quorate(voters) && (w.weakening != anyTwoAnswers || len(voters) < 2) && (w.weakening != majority || 2*len(p.panel.Among(voters)) <= len(p.panel.Members)) {
		return
	}
	if newestTerm > 0 {
		history := w.posts[newestTerm-1].log
		for _, a := range p.answers {
			p.first = max(p.first, shared(a.log, history))
		}
		p.log = slices.Clone(history[:p.first])
	}
	p.Chair = NewChair(p.panel.Members)
	p.sitting, p.remembered = w.weakening == noHandover, p.panel.Quorate(remembering)
	w.steer(p)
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
	switch w.IntN(6) {
	case 0:
		w.updates++
		p.log = append(p.log, w.updates)
	case 1, 2:
		w.talk(p, func(t *tablet) {
			packets := len(p.log)
			if w.IntN(4) == 0 {
				packets = shared(t.log, p.log)
			}
			t.term, t.log, p.held[t.Member] = p.term, p.log[:packets:packets], packets
		})
	case 3, 4:
		w.talk(p, func(t *tablet) {
			if p.panel.after(t.panel) {
				t.panel = p.panel
			}
			if p.Seat(p.panel.serial, t.Member); w.weakening == handoverByAPair && len(p.counted.Among(p.seated)) >= Pair {
				p.counted, p.sitting = p.named, true
			}
		})
	case 5:
		w.steer(p)
	}
}

// steer wants any tablets at all, and mostly those in reach.
func (w *walk) steer(p *post) {
	var wanted Members
	least, others := Least, w.UintN(1<<tablets)&w.UintN(1<<tablets)
	if w.weakening == panelOfTwo {
		least = 2
	}
	for i, t := range w.tablets {
		if (p.reach|others)>>i&1 == 1 {
			wanted = append(wanted, t.Member)
		}
	}
	for len(wanted) < least {
		wanted = wanted.With(w.tablets[w.IntN(tablets)].Member)
	}
	holders := p.holders(max(p.marked, p.first))
	if w.weakening == shrinkAtOnce {
		holders = wanted
	}
	if !p.Steer(wanted, holders) && !p.Asking() {
		return
	}
	p.panel.term = p.term
	p.panel.serial, p.panel.Members = p.Name()
	if p.remembered {
		if p.host.panel = p.panel; w.weakening == unseconded || w.isSeconded(p) {
			p.Saved()
		}
	}
	if w.panels = append(w.panels, p.panel); w.weakening == growAtOnce && p.sitting {
		p.counted = p.named
	}
}

func (w *walk) isSeconded(p *post) bool {
	t := &w.tablets[p.second.ID]
	if t.Member != p.second || t.promised > p.term || w.IntN(4) == 0 {
		return false
	}
	t.promised, t.panel = p.term, p.panel
	w.mayWipe(t, 4)
	return true
}

func (w *walk) mayWipe(t *tablet, oneIn int) {
	if w.IntN(oneIn) > 0 {
		return
	}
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
	for packets := len(p.log); packets > p.marked && packets >= p.first; packets-- {
		if holders := p.holders(packets); len(holders.Among(p.Counted())) >= Pair || w.weakening == anyReceipt && p.sitting && len(holders) >= Pair {
			p.marked = packets
		}
	}
}

const walks = 2000

func TestNoWalkStrandsAMarkedUpdate(t *testing.T) {
	t.Parallel()
	takeovers := 0
	for seed := range uint64(walks * longtest.Seeds(3)) {
		stranded, count := strands(rand.New(rand.NewPCG(seed, 0)), sound)
		if takeovers += count; stranded {
			t.Fatalf("seed %d does", seed)
		}
	}
	if takeovers < walks/2 {
		t.Errorf("only %d later terms marked anything", takeovers)
	}
}

func TestEachWeakenedRuleIsCaught(t *testing.T) {
	for _, weak := range []weakening{anyTwoAnswers, majority, stalePanel, anyReceipt, growAtOnce, shrinkAtOnce, noHandover, handoverByAPair, panelOfTwo, bidderIgnored, bidderReplaced, unseconded, anySecond, wipedDiskVotes} {
		t.Run(string(weak), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10 * walks) {
				if stranded, _ := strands(rand.New(rand.NewPCG(seed, 0)), weak); stranded {
					t.Log("caught by seed", seed)
					return
				}
			}
			t.Error("no walk strands an update")
		})
	}
}
