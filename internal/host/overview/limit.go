package overview

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"tidecast/internal/base/flow"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/watch"
)

// nearly is how far below the smallest cut the pace may be, and still be put down to it.
const nearly = 0.7

// roughly is the factor by which a link's measure and a tablet's intake over it may differ.
const roughly = 2

// mostLeftBehind bounds the search past cuts that the post does not slow for.
const mostLeftBehind = 16

// ample stands for a rate that is not known, so that no cut is blamed on it.
const ample = 1e9

// alike is the factor by which the measures of two equal cuts may differ, and mostPlaces how many such are named.
const alike, mostPlaces = 1.15, 8

// Narrows is the smallest cut of the links that tablets have reported.
type Narrows struct {
	// Rate is the packets a second that Links carry together, or with Places the least of theirs.
	Rate float64 `json:"rate_pps"`
	// Links lead from the post's side to the tablets in Beyond.
	Links  []Link   `json:"links"`
	Beyond []string `json:"beyond"`
	// Partial says that some linked tablets have no fresh report, so there may be a narrower place.
	Partial bool `json:"partial,omitzero"`
	// Limiting says that the stream fills these links and needs more, so that a relay would help. A link
	// is measured by what it carries, so otherwise the rates may be old.
	Limiting bool `json:"limiting"`
	// LeftBehind says that Rate is under the post's MinRate, so that only the tablets beyond would gain by a relay.
	LeftBehind bool `json:"left_behind,omitzero"`
	// Places has each cut apart, where several limit the stream alike or are left behind, and so each needs a relay. Links and Beyond are then of them all.
	Places []*Narrows `json:"places,omitzero"`
	// MorePlaces says that there are too many of those to list.
	MorePlaces bool `json:"more_places,omitzero"`
}

// Each lists the cuts apart.
func (n *Narrows) Each() []*Narrows {
	if len(n.Places) > 0 {
		return n.Places
	}
	return []*Narrows{n}
}

// Who names the tablets beyond the cut.
func (n *Narrows) Who() string {
	var groups []string
	for _, place := range n.Each() {
		if len(place.Beyond) == 1 {
			groups = append(groups, Isolate(place.Beyond[0]))
		} else {
			groups = append(groups, fmt.Sprintf("the %d tablets from %s onwards", len(place.Beyond), Isolate(place.Links[0].To)))
		}
	}
	if n.MorePlaces {
		groups = append(groups, "others")
	}
	return english.WordSeries(groups, "and")
}

func (n *Narrows) String() string {
	each := ""
	if len(n.Places) > 0 {
		each = " each"
	}
	return fmt.Sprintf("the links to %s carry only %.0f packets/s%s", n.Who(), n.Rate, each)
}

// narrowest leaves out some tablets, by name, and the observers that have been left behind. It adds the unreported to its own copy of the drawing.
func (d drawing) narrowest(leftOut map[string]bool) *Narrows {
	without := map[string]bool{}
	maps.Copy(without, leftOut)
	for _, c := range d.live {
		if d.Stream.Observers.Excuse(c.ID) && d.isBehind(c) {
			without[d.name(c.ID)] = true
		}
	}
	d.live = slices.DeleteFunc(slices.Clone(d.live), func(c watch.Contact) bool { return without[d.name(c.ID)] })
	places := make(map[site.ID]int, len(d.live))
	for place, contact := range d.live {
		places[contact.ID] = place
	}
	post, found := places[d.Post]
	if !found {
		return nil
	}
	guessed := d.joinUnreported(places, post, without)
	var all []*Narrows
	for cut := range cuts(len(d.live), append(d.edges(places), guessed...), post) {
		if !slices.ContainsFunc(cut.Beyond, func(place int) bool { return !d.Stream.Observers.Excuse(d.live[place].ID) }) {
			continue // the post waits for none of them, even while they keep up
		}
		next := d.describe(cut)
		if len(all) > 0 && (!next.Limiting || next.Rate > alike*all[0].Rate && !next.LeftBehind || next.LeftBehind != all[0].LeftBehind) {
			break
		}
		if next.Partial, all = len(guessed) > 0, append(all, next); !next.Limiting || len(all) > mostPlaces {
			break
		}
	}
	return together(all)
}

// cuts yields the smallest cut, and then each that would be the smallest once those before it had relays. It changes edges.
func cuts(nodes int, edges []flow.Edge, post int) iter.Seq[flow.Cut] {
	return func(yield func(flow.Cut) bool) {
		for {
			cut := flow.New(nodes, edges).MinCut(post)
			if len(cut.Edges) == 0 || cut.Capacity >= ample || !yield(cut) {
				return
			}
			for i, edge := range edges {
				if slices.Contains(cut.Edges, edge) {
					edges[i].Capacity = ample
				}
			}
		}
	}
}

// together is nil for no places.
func together(places []*Narrows) *Narrows {
	if len(places) <= 1 {
		return cmp.Or(places...)
	}
	all := *places[0]
	all.Links, all.Beyond, all.Places, all.MorePlaces = nil, nil, places[:min(len(places), mostPlaces)], len(places) > mostPlaces
	// Their measures take turns at being the least, and the sentence should stand still.
	slices.SortFunc(all.Places, func(a, b *Narrows) int { return byEnds(a.Links[0], b.Links[0]) })
	named := map[string]bool{}
	for _, place := range all.Places {
		all.Rate, all.Links = min(all.Rate, place.Rate), append(all.Links, place.Links...)
		for _, name := range place.Beyond {
			if !named[name] {
				named[name], all.Beyond = true, append(all.Beyond, name)
			}
		}
	}
	return &all
}

func byEnds(a, b Link) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) }

func (d *drawing) describe(cut flow.Cut) *Narrows {
	narrows := new(Narrows)
	slices.Sort(cut.Beyond)
	for _, place := range cut.Beyond {
		narrows.Beyond = append(narrows.Beyond, d.name(d.live[place].ID))
	}
	for _, edge := range cut.Edges {
		if _, reversed := slices.BinarySearch(cut.Beyond, edge.A); reversed {
			edge.A, edge.B = edge.B, edge.A
		}
		// The stream flows from the near end, so that end has the better measure.
		near, far := d.live[edge.A], d.live[edge.B]
		rate := math.Round(cmp.Or(rateTo(near, far.ID), edge.Capacity))
		narrows.Links = append(narrows.Links, Link{d.name(near.ID), d.name(far.ID), rate})
		narrows.Rate += rate
	}
	// Edges come in the order of the latest reports, and the first one names the place.
	slices.SortFunc(narrows.Links, byEnds)
	narrows.Limiting, narrows.LeftBehind = d.limits(cut.Beyond, narrows.Rate), narrows.Rate < d.Stream.MinRate
	return narrows
}

// limits reports whether a cut of that rate holds back the post, or leaves the tablets beyond it behind.
func (d *drawing) limits(beyond []int, rate float64) (limiting bool) {
	for _, place := range beyond {
		c := d.live[place]
		if c.Arrived < d.Now-watch.Patience(c.Period) {
			continue
		}
		if d.fills(c, rate) {
			limiting = true
			continue
		}
		if nearly*c.Intake > rate {
			return false // more gets through than the links are said to carry
		}
		limiting = limiting || d.Stream.Pace >= nearly*rate && (d.Stream.HoldingBack || d.Stream.HeldLately || d.isBehind(c))
	}
	return limiting
}

// fills reports that a tablet's backlog takes what a cut carries. The post may then be making far less.
// Both figures are rough, since a backlog comes in blocks.
func (d *drawing) fills(c watch.Contact, rate float64) bool {
	return d.isBehind(c) && c.Intake <= roughly*rate && (c.Flags&watch.CatchingUp != 0 || roughly*c.Intake >= nearly*rate)
}

// joinUnreported adds the tablets that others are linked to but that have no fresh report. They count
// as well supplied, or each gap in the reports would look like a narrow place.
func (d *drawing) joinUnreported(places map[site.ID]int, post int, without map[string]bool) (edges []flow.Edge) {
	for _, contact := range d.live {
		for _, link := range contact.Links {
			if _, live := places[link.Peer]; !live && !d.Revoked[link.Peer] && !without[d.name(link.Peer)] {
				places[link.Peer] = len(d.live)
				edges = append(edges, flow.Edge{A: post, B: len(d.live), Capacity: ample})
				d.live = append(d.live, watch.Contact{Report: watch.Report{ID: link.Peer, Made: math.MinInt64}, Arrived: math.MinInt64})
			}
		}
	}
	return edges
}

// edges takes the word of the end that reported last on whether a link is held. Its rate is the
// higher of the ends' figures, since only the end that fills a link has measured all of it.
func (d *drawing) edges(places map[site.ID]int) (edges []flow.Edge) {
	for a, near := range d.live {
		for _, link := range near.Links {
			b, live := places[link.Peer]
			if !live || a == b {
				continue
			}
			far := d.live[b]
			if far.Made > near.Made || far.Made == near.Made && b > a {
				continue
			}
			edges = append(edges, flow.Edge{A: a, B: b, Capacity: cmp.Or(max(link.Rate, rateTo(far, near.ID)), ample)})
		}
	}
	return edges
}

// rateTo is a tablet's figure for its link to a peer, or 0.
func rateTo(from watch.Contact, peer site.ID) float64 {
	if i := slices.IndexFunc(from.Links, func(l watch.Link) bool { return l.Peer == peer }); i >= 0 {
		return from.Links[i].Rate
	}
	return 0
}

// binding is the narrowest cut that the post slows for, with any that are as narrow. It lets those beyond one under its MinRate fall behind.
func (d *drawing) binding(narrows *Narrows, leftBehind map[string]bool) *Narrows {
	for range mostLeftBehind {
		if narrows == nil || narrows.Rate >= d.Stream.MinRate {
			return narrows
		}
		maps.Copy(leftBehind, setOf(narrows.Beyond))
		narrows = d.narrowest(leftBehind)
	}
	return nil
}

// bottleneck is where a relay would help most, and why the post holds back. What slows everybody comes before what leaves a few behind.
func (d *drawing) bottleneck() (*Narrows, string) {
	narrowest := d.narrowest(nil)
	if !d.isHeld() {
		return narrowest, d.why(nil, nil)
	}
	leftBehind := map[string]bool{}
	binding := d.binding(narrowest, leftBehind)
	if binding != nil && binding.Limiting {
		narrowest = binding
	}
	return narrowest, d.why(binding, leftBehind)
}
