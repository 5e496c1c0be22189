// Package overview turns the tablets' reports into what the operator at the post needs to know.
package overview

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/watch"
)

// State is the one word for a member's condition.
type State string

// The states, from the one that most needs attention.
const (
	Awaited     State = "awaited" // a recovering post waits for its answer
	Silent      State = "silent"  // its neighbours have lost it
	Trouble     State = "trouble" // see Tablet.Trouble
	Behind      State = "behind"
	Unheard     State = "unheard"     // no report since this post started
	Unconfirmed State = "unconfirmed" // its last report is too old to say how it is
	Answered    State = "answered"    // it has answered a recovering post, which gets no reports
	Current     State = "current"
	Observing   State = "observing" // an observer that is behind, as it may be
	OffDuty     State = "off"       // off duty, and not heard
	Revoked     State = "revoked"
)

// States lists every State in that order.
var States = []State{Awaited, Silent, Trouble, Behind, Unheard, Unconfirmed, Answered, Current, Observing, OffDuty, Revoked}

// Overview is the site as its post sees it. Times are in seconds, and rates are a second.
type Overview struct {
	// Offered counts each update once, however often it is retried. It is a lower limit while the
	// post holds back, since publishers then wait. Both are updates, over the last few seconds.
	Offered  float64 `json:"offered_per_s"`
	Accepted float64 `json:"accepted_per_s"`
	// Waiting counts the updates that have reached the post, and are yet to be taken in. Waited is
	// how long the oldest of them has waited there. Both are lower limits, since publishers may hold
	// more and older ones. MoreWaiting says that one surely does: it has been stopped from sending.
	Waiting     int     `json:"waiting"`
	Waited      float64 `json:"waited_s"`
	MoreWaiting bool    `json:"more_waiting,omitzero"`
	// History has the updates of each of the last seconds, oldest first.
	History []Second `json:"history"`
	// Why says what holds the stream back, and is empty while nothing does.
	Why string `json:"why,omitzero"`
	// Scarce is about how many packets of old history are on fewer than three disks.
	Scarce uint64 `json:"scarce_packets"`
	// Warnings are what somebody must act on, a sentence each.
	Warnings []string `json:"warnings,omitzero"`
	// Narrowest is the cut that holds the post back, or else the smallest. It is nil until a tablet has reported.
	Narrowest *Narrows `json:"narrowest,omitzero"`
	// MinRateOffer, unless 0, is a minimum rate that would free the others from the few tablets beyond that.
	MinRateOffer float64 `json:"min_rate_offer_pps,omitzero"`
	// Files has those that are being put, and then the newest.
	Files []File `json:"files,omitzero"`
	// Releases counts the tablets in touch by the program that each runs, the newest first.
	Releases []Release `json:"releases,omitzero"`
	// Post is the post's own row. Tablets has the others, those that need attention first.
	Post    Tablet        `json:"post"`
	Tablets []Tablet      `json:"tablets"`
	Counts  map[State]int `json:"counts"`
	// These are only in an excerpt. Matches counts the tablets that were asked for, and Beyond those beyond the narrowest place.
	Matches int `json:"matches,omitzero"`
	Beyond  int `json:"beyond,omitzero"`
}

// Second is the updates of one second.
type Second struct {
	Offered  int `json:"offered"`
	Accepted int `json:"accepted"`
}

// Tablet is one member, as of its last report.
type Tablet struct {
	Name    string   `json:"name"`
	State   State    `json:"state"`
	Trouble []string `json:"trouble,omitzero"`
	Spare   bool     `json:"spare,omitzero"`
	// Panel says that it is one of those whose receipts the post counts, and whose word a spare needs.
	Panel bool `json:"panel,omitzero"`
	// The post does not wait for an Observer, unless it is Needed: as some tablet's only way, or for want of two other tablets.
	Observer bool `json:"observer,omitzero"`
	Needed   bool `json:"needed,omitzero"`
	// Version is that of its program, and empty until a report has named it.
	Version string `json:"version,omitzero"`
	// Contact is the age of its last report, or a little more, and nil where there is none.
	Contact *float64 `json:"contact_s"`
	// Lag is how out of date it was for lack of its Behind packets, and nil where it is silent.
	Lag    *float64 `json:"lag_s"`
	Behind uint64   `json:"behind_packets"`
	Intake float64  `json:"intake_pps"`
	// CatchUp is how long a tablet that is behind will need, at the present rates. It is nil for one that is not gaining.
	CatchUp *float64 `json:"catch_up_s,omitzero"`
	// DiskHours is how long DiskFree lasts at the pace of the last hour. It is nil while the stream is
	// idle or the post is new, and with Quota: where the node sheds old history to keep its disk from filling.
	DiskHours *float64 `json:"disk_hours"`
	DiskFree  *int64   `json:"disk_free_bytes"`
	Quota     bool     `json:"quota,omitzero"`
	Links     []Link   `json:"links,omitzero"`
}

// Link is a held link.
type Link struct {
	From string  `json:"from,omitzero"`
	To   string  `json:"to"`
	Rate float64 `json:"rate_pps"` // 0 until measured
}

// Sources is what the post knows at one moment.
type Sources struct {
	Now   time.Duration
	Post  site.ID
	Build string // the post's
	// Level is the site's, and Newest the highest that the post speaks.
	Level, Newest level.Level
	Roster        []site.Member
	Changes       site.Changes // for the caller of Gather to fill in
	// Numbers has every member's that the post knows to be in use, and Spares those of the posts and spares. Some may be Revoked.
	Numbers, Spares []site.ID
	Revoked         map[site.ID]bool
	Panel           []site.ID
	Contacts        []watch.Contact
	Stream          core.Status
	Files           []FileSource // for the caller of Gather to fill in
	// Refusal is why the post takes no updates at all, or empty.
	Refusal string
	Scarce  uint64
	Single  uint64
	Growth  watch.Growth
	Making  float64 // packets a second
	// Polled is nil unless the post is recovering. Then it has Awaited or Unheard for each member that
	// has not answered.
	Polled map[site.ID]State
}

// Gather copies what Draw needs from a node. Unlike Draw, it must run on the node's loop.
func Gather(now time.Duration, node *core.Node, id site.ID, roster []site.Member) *Sources {
	log := node.Ledger()
	status := log.Status(now)
	s := &Sources{
		Now: now, Post: id, Build: node.Build(), Roster: roster, Revoked: map[site.ID]bool{},
		Contacts: node.Watch().Contacts(), Stream: node.Status(now), Refusal: status.Reason, Scarce: status.Scarce, Single: status.Single, Growth: node.Watch().Growth(),
		Making: node.Watch().Making(now), Panel: slices.Clone(status.Panel),
		Level: log.Level(), Newest: node.Levels().Newest, Numbers: slices.Clone(log.Keys().Roster), Spares: []site.ID{site.PostID},
	}
	for _, spare := range log.Keys().Appointees() {
		s.Spares = append(s.Spares, spare.ID)
	}
	for _, id := range slices.Concat(s.Numbers, s.Spares) {
		s.Revoked[id] = log.Keys().Revoked(id)
	}
	if status.State == ledger.StateRecovering || status.State == ledger.StateNeedsPromote {
		s.Polled = map[site.ID]State{}
		for _, member := range status.Unanswered {
			s.Polled[member.ID] = Unheard
		}
		for _, member := range status.Awaited {
			s.Polled[member.ID] = Awaited
		}
	} else {
		s.Contacts = slices.DeleteFunc(s.Contacts, func(c watch.Contact) bool { return c.Arrived < node.Watch().LeadingSince() })
	}
	for _, member := range log.Keys().RevokedMembers() { // a newer roster has left them out
		if member.Name != "" && len(log.Keys().Members(member.ID)) == 0 && !s.Revoked[member.ID] {
			s.Roster, s.Revoked[member.ID] = append(slices.Clip(s.Roster), member), true
		}
	}
	for _, member := range roster {
		s.Revoked[member.ID] = log.Keys().Revoked(member.ID)
	}
	for _, contact := range s.Contacts {
		s.Revoked[contact.ID] = log.Keys().Revoked(contact.ID)
	}
	return s
}

type drawing struct {
	*Sources
	names     map[site.ID]string
	offDuty   map[site.ID]bool
	findings  map[site.ID][]finding // by whom they are about
	trailEnds map[site.ID]bool      // where forged data has been traced to, with no certainty
	live      []watch.Contact       // neither silent nor revoked
}

func (s *Sources) drawing() *drawing {
	d := &drawing{Sources: s, names: make(map[site.ID]string, len(s.Roster)), offDuty: map[site.ID]bool{}}
	for _, member := range s.Roster {
		crew := s.Changes.Crew(member)
		d.names[member.ID], d.offDuty[member.ID] = site.Show(crew.CallSign, member.Name), crew.OffDuty
	}
	return d
}

// Draw makes all of an Overview but the counts of updates.
func (s *Sources) Draw() Overview {
	d := s.drawing()
	d.gatherFindings()
	o := Overview{Tablets: make([]Tablet, 0, len(s.Roster)), Counts: map[State]int{}}
	add := func(id site.ID, tablet Tablet) {
		for _, f := range d.findings[id] {
			trouble, _ := f.words()
			tablet.addTrouble(trouble)
		}
		if s.Polled != nil && id != s.Post {
			tablet.State, tablet.Lag = cmp.Or(s.Polled[id], Answered), nil
		}
		if d.offDuty[id] && slices.Contains([]State{Silent, Unheard, Unconfirmed}, tablet.State) {
			tablet.State = OffDuty
		}
		tablet.Observer, tablet.Needed = s.Stream.Observers.Has(id), slices.Contains(s.Stream.Observers.Needed, id)
		if tablet.Name, tablet.Panel = d.name(id), slices.Contains(s.Panel, id); s.Revoked[id] {
			tablet = Tablet{Name: tablet.Name, State: Revoked, Contact: tablet.Contact}
		}
		if id == s.Post {
			// The post's own reports seldom name its build, and the tablets' cut theirs short.
			o.Post, o.Post.Version = tablet, s.Build[:min(len(s.Build), watch.LongestBuild)]
			return
		}
		o.Tablets = append(o.Tablets, tablet)
		o.Counts[tablet.State]++
	}
	heard := make(map[site.ID]bool, len(s.Contacts))
	for _, contact := range s.Contacts {
		heard[contact.ID] = true
		tablet := d.tablet(contact)
		if add(contact.ID, tablet); !d.isSilent(contact) && !s.Revoked[contact.ID] {
			d.live = append(d.live, contact)
		}
	}
	for _, member := range s.Roster {
		if !heard[member.ID] {
			add(member.ID, Tablet{State: Unheard})
		}
	}
	slices.SortStableFunc(o.Tablets, byNeed)
	o.Warnings, o.Scarce, o.Files, o.Releases = d.warnings(), s.Scarce, d.files(), d.releases()
	o.Narrowest, o.Why = d.bottleneck()
	o.MinRateOffer = d.minRateFor(o.Narrowest)
	return o
}

// byNeed leaves tablets that are alike in the order of enrolment, so that rows keep their places.
func byNeed(a, b Tablet) int {
	if a.State == Behind && b.State == Behind {
		return cmp.Compare(b.Behind, a.Behind)
	}
	return slices.Index(States, a.State) - slices.Index(States, b.State)
}

func (d *drawing) name(id site.ID) string {
	return cmp.Or(d.names[id], "#"+strconv.FormatUint(uint64(id), 10))
}

func tenths(value float64) *float64 { return new(math.Round(value*10) / 10) }
