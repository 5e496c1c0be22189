package withheld

import (
	"maps"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/debts"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// mostEarlySightings bounds those that are kept for terms whose openings have yet to come.
const mostEarlySightings = 1024

// mostNoted keeps the node's state small, however many terms a thief opens.
const mostNoted = 64

// sightings says how far each suspect term goes, here and in the mesh.
type sightings struct {
	*parts
	// furthest has the most that any node is known to hold.
	furthest map[packet.Term]message.Sighting
}

func (s *sightings) sight(from control.Port, news message.Sighting) {
	known := s.furthest[news.Term]
	if news.Packets <= known.Packets && news.Updates <= known.Updates {
		return
	}
	news.Packets, news.Updates = max(news.Packets, known.Packets), max(news.Updates, known.Updates)
	s.furthest[news.Term] = news
	s.note()
	s.fetcher.Review()
	if s.maySpeak() {
		s.node.Spread(from, news.Term.Nonce, message.Encode(news, nil), control.Now)
	}
}

// note saves the sightings of suspect terms, at a post or spare.
func (s *sightings) note() {
	if !s.keys.Me().IsPost() {
		return
	}
	var sighted []message.Sighting
	for _, term := range s.keys.Suspects() {
		if seen, known := s.furthest[term.Term]; known && len(sighted) < mostNoted {
			sighted = append(sighted, seen)
		}
	}
	if len(sighted) > 0 && !slices.Equal(sighted, s.node.Sighted()) {
		s.node.SaveSighted(sighted)
	}
}

// maySpeak is false for a revoked node. Nobody can fetch from it, so what it alone holds would keep a warning up for good.
func (s *sightings) maySpeak() bool { return !s.keys.Shuns(&s.keys.Me().Member) }

// shelved is how far the node's own shelf has a term's own packets. It leaves out an end with no signature, as after a torn write, since nobody could copy that.
func (s *sightings) shelved(term *lineage.Term) message.Sighting {
	own := message.Sighting{Term: term.Term}
	for _, run := range s.shelf.Held() {
		end := s.terms.Reach(term, run.Branch, run.To)
		for n := end; n > max(run.From, term.First); n-- {
			if p, err := packet.Parse(s.shelf.Read(run.Branch, n-1)); err == nil && (p.Signed || end < run.To) {
				own.Packets, own.Updates = max(own.Packets, n), max(own.Updates, p.Through())
				break
			}
		}
	}
	return own
}

// shelvedOf lists the packets of a term's history that are on the shelf, under whichever branch's name.
func (s *sightings) shelvedOf(term packet.Term) (held stretch.Set) {
	for _, run := range s.shelf.Held() {
		held = held.With(stretch.Stretch{Branch: term, From: run.From, To: s.terms.Reach(s.terms.Find(term), run.Branch, run.To)})
	}
	return held
}

// marked is how far a term's own packets are known to have been accepted, and are not known to be back. It outlasts a restart.
func (s *sightings) marked(term *lineage.Term) uint64 {
	return debts.ByMaker(s.terms, s.debts.Marked()).Reach(term.Term, term.First)
}

// sighted is the packets of a term's own that some node is said to keep, and that are not in this one's history.
func (s *sightings) sighted(term *lineage.Term) stretch.Stretch {
	return stretch.Stretch{Branch: term.Term, From: s.firstWithheld(term), To: min(max(s.furthest[term.Term].Packets, s.marked(term)), stretch.Limit)}
}

func (s *sightings) firstWithheld(term *lineage.Term) uint64 {
	return max(term.First, s.terms.Reach(s.node.Term(), term.Term, stretch.Limit))
}

// Review tells the mesh of any withheld packets that this node has, and it has not heard of.
func (d *Docket) Review() {
	for _, term := range d.keys.Suspects() {
		d.seen.sight(control.Here, d.seen.shelved(term))
		d.copy.review(term.Term)
	}
	d.seen.note() // a sighting may have come before its revocation
}

// Heard takes a neighbour's sighting.
func (d *Docket) Heard(from control.Port, raw []byte) {
	heard, _, ok := message.Decode[message.Sighting](raw)
	if ok && (d.keys.PostKey(heard.Term) != nil || len(d.seen.furthest) < mostEarlySightings) {
		d.seen.sight(from, heard)
	}
}

// Joined tells a new neighbour of every sighting.
func (d *Docket) Joined(port control.Port) {
	if !d.seen.maySpeak() {
		return
	}
	for _, term := range slices.SortedFunc(maps.Keys(d.seen.furthest), packet.Term.Compare) {
		d.node.Tell(port, term.Nonce, message.Encode(d.seen.furthest[term], nil), control.Now)
	}
}
