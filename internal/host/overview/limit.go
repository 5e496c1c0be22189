package overview

import (
	"cmp"
	"fmt"
	"math"
	"slices"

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

// Narrows is the smallest cut of the links that tablets have reported.
type Narrows struct {
	// Rate is the packets a second that Links carry together.
	Rate float64 `json:"rate_pps"`
	// Links lead from the post's side to the tablets in Beyond.
	Links  []Link   `json:"links"`
	Beyond []string `json:"beyond"`
	// Partial says that some linked tablets have no fresh report, so there may be a narrower place.
	Partial bool `json:"partial,omitzero"`
	// Limiting says that the stream fills these links and needs more, so that a relay would help. A link
	// is measured by what it carries, so otherwise the rates may be old.
	Limiting bool `json:"limiting"`
}

// Who names the tablets beyond the cut.
func (n *Narrows) Who() string {
	if len(n.Beyond) == 1 {
		return Isolate(n.Beyond[0])
	}
	return fmt.Sprintf("the %d tablets from %s onwards", len(n.Beyond), Isolate(n.Links[0].To))
}

func (n *Narrows) String() string {
	return fmt.Sprintf("the links to %s carry only %.0f packets/s", n.Who(), n.Rate)
}

// narrowest leaves out some tablets, by name. It adds the unreported to its own copy of the drawing.
func (d drawing) narrowest(without map[string]bool) *Narrows {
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
	cut := flow.New(len(d.live), append(d.edges(places), guessed...)).MinCut(post)
	if len(cut.Edges) == 0 || cut.Capacity >= ample {
		return nil
	}
	narrows := &Narrows{Partial: len(guessed) > 0}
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
	slices.SortFunc(narrows.Links, func(a, b Link) int { return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.From, b.From)) })
	narrows.Limiting = d.limits(cut.Beyond, narrows.Rate)
	return narrows
}

// limits reports whether a cut of that rate holds back the post, or leaves the tablets beyond it behind.
func (d *drawing) limits(beyond []int, rate float64) (limiting bool) {
	for _, place := range beyond {
		c := d.live[place]
		if c.Made < d.Now-d.patience(c) {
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

// straggler is the tablet beyond a cut that is furthest behind, or empty. Where others there are
// current, the cut may be full of the live stream, so only one that says that it is catching up counts.
func (d *drawing) straggler(narrows *Narrows) string {
	if narrows == nil {
		return ""
	}
	behind := slices.DeleteFunc(slices.Clone(d.live), func(c watch.Contact) bool {
		return !d.isBehind(c) || !slices.Contains(narrows.Beyond, d.name(c.ID))
	})
	if len(behind) < len(narrows.Beyond) {
		behind = slices.DeleteFunc(behind, func(c watch.Contact) bool { return c.Flags&watch.CatchingUp == 0 })
	}
	if len(behind) == 0 {
		return ""
	}
	return d.name(slices.MaxFunc(behind, func(a, b watch.Contact) int { return cmp.Compare(a.Behind, b.Behind) }).ID)
}

// joinUnreported adds the tablets that others are linked to but that have no fresh report. They count
// as well supplied, or each gap in the reports would look like a narrow place.
func (d *drawing) joinUnreported(places map[site.ID]int, post int, without map[string]bool) (edges []flow.Edge) {
	for _, contact := range d.live {
		for _, link := range contact.Links {
			if _, live := places[link.Peer]; !live && !d.Revoked[link.Peer] && !without[d.name(link.Peer)] {
				places[link.Peer] = len(d.live)
				edges = append(edges, flow.Edge{A: post, B: len(d.live), Capacity: ample})
				d.live = append(d.live, watch.Contact{Report: watch.Report{ID: link.Peer, Made: math.MinInt64}})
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

// binding is the narrowest cut that the post slows for. It lets those beyond one under its MinRate fall behind.
func (d *drawing) binding(narrows *Narrows) *Narrows {
	leftBehind := map[string]bool{}
	for range mostLeftBehind {
		if narrows == nil || narrows.Rate >= d.Stream.MinRate {
			return narrows
		}
		for _, name := range narrows.Beyond {
			leftBehind[name] = true
		}
		narrows = d.narrowest(leftBehind)
	}
	return nil
}

func (d *drawing) why(narrows *Narrows) string {
	s := &d.Stream
	if d.Refusal != "" || !s.HoldingBack && !s.HeldLately {
		return d.Refusal
	}
	narrows = d.binding(narrows)
	// The pace swings while a tablet catches up, so this goes by the tablet's own reports.
	if name := d.straggler(narrows); name != "" && narrows.Limiting {
		return fmt.Sprintf("%s is catching up; %s", Isolate(name), narrows)
	} else if name != "" {
		return Isolate(name) + " is catching up"
	}
	switch asked := max(s.Ceiling, s.MinRate); {
	case s.Ceiling > 0 && s.Pace >= 0.9*asked && (s.Ceiling >= s.MinRate || nearly*s.Pace <= asked):
		why := fmt.Sprintf("%s is catching up, and holds the stream to %.0f packets/s", Isolate(d.name(s.Straggler)), asked)
		if narrows != nil && slices.Contains(narrows.Beyond, d.name(s.Straggler)) {
			why += "; " + narrows.String()
		}
		return why
	case narrows != nil && narrows.Limiting:
		return narrows.String()
	case !s.HoldingBack: // the reasons below say nothing of whether the load goes on
		return ""
	case s.WorstLag.Seconds() >= 0.5:
		return fmt.Sprintf("%s is %.1f s behind", Isolate(d.name(s.Slowest)), s.WorstLag.Seconds())
	case narrows == nil && s.MinRate > 0:
		return "the mesh is full, even without the tablets that --min-rate lets fall behind"
	}
	return "the post is still raising its pace"
}
