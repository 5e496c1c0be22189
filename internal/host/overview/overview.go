// Package overview turns the tablets' reports into what the operator at the post needs to know.
package overview

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/watch"
)

const (
	// slotBytes is the disk that a packet takes.
	slotBytes = 1156
	// behindLag is the delay that the mesh promises to stay under.
	behindLag = 5
	// A disk is low under lowHours at the present pace, or under lowBytes at any.
	lowHours, lowBytes = 6, 256 << 20
)

// State is the one word for a member's condition.
type State string

// The states, from the one that most needs attention.
const (
	Silent  State = "silent"  // its reports have stopped
	Trouble State = "trouble" // see Tablet.Trouble
	Behind  State = "behind"
	Unheard State = "unheard" // no report since this post started
	Current State = "current"
	Revoked State = "revoked"
)

// States lists every State in that order.
var States = []State{Silent, Trouble, Behind, Unheard, Current, Revoked}

// Overview is the site as its post sees it. Times are in seconds, and rates are a second.
type Overview struct {
	// Offered counts each update once, however often it is retried. It is a lower limit while the
	// post holds back, since publishers then wait. Both are updates, over the last few seconds.
	Offered  float64 `json:"offered_per_s"`
	Accepted float64 `json:"accepted_per_s"`
	// Waiting counts the updates that have reached the post, and are yet to be taken in.
	Waiting int `json:"waiting"`
	// History has the updates of each of the last seconds, oldest first.
	History []Second `json:"history"`
	// Why says what holds the stream back, and is empty while nothing does.
	Why string `json:"why,omitzero"`
	// Narrowest is where one more link would add most. It is nil until a tablet has reported.
	Narrowest *Narrows `json:"narrowest,omitzero"`
	// Post is the post's own row. Tablets has the others, those that need attention first.
	Post    Tablet        `json:"post"`
	Tablets []Tablet      `json:"tablets"`
	Counts  map[State]int `json:"counts"`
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
	// Contact is the age of its last report, and nil where there is none.
	Contact *float64 `json:"contact_s"`
	// Lag is the seconds of stream that its Behind packets make up, and nil where it is silent.
	Lag    *float64 `json:"lag_s"`
	Behind uint64   `json:"behind_packets"`
	Intake float64  `json:"intake_pps"`
	// DiskHours is how long DiskFree lasts at the present pace. It is nil while the stream is idle,
	// and where a quota keeps the disk from filling.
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
	Now      time.Duration
	Post     site.ID
	Roster   []site.Member
	Revoked  map[site.ID]bool
	Contacts []watch.Contact
	Stream   core.Status
	// Refusal is why the post takes no updates at all, or empty.
	Refusal string
}

// Gather copies what Draw needs from a node. Unlike Draw, it must run on the node's loop.
func Gather(now time.Duration, node *core.Node, id site.ID, roster []site.Member) *Sources {
	log := node.Ledger()
	s := &Sources{
		Now: now, Post: id, Roster: roster, Revoked: map[site.ID]bool{},
		Contacts: node.Watch().Contacts(), Stream: node.Status(now), Refusal: log.Status(now).Reason,
	}
	for _, member := range roster {
		s.Revoked[member.ID] = log.Revoked(member.ID)
	}
	for _, contact := range s.Contacts {
		s.Revoked[contact.ID] = log.Revoked(contact.ID)
	}
	return s
}

type drawing struct {
	*Sources
	names map[site.ID]string
	live  []watch.Contact // neither silent nor revoked
}

// Draw makes all of an Overview but the counts of updates.
func (s *Sources) Draw() Overview {
	d := drawing{Sources: s, names: make(map[site.ID]string, len(s.Roster))}
	for _, member := range s.Roster {
		d.names[member.ID] = member.Name
	}
	o := Overview{Tablets: make([]Tablet, 0, len(s.Roster)), Counts: map[State]int{}}
	add := func(id site.ID, tablet Tablet) {
		if tablet.Name = d.name(id); s.Revoked[id] {
			tablet = Tablet{Name: tablet.Name, State: Revoked, Contact: tablet.Contact}
		}
		if id == s.Post {
			o.Post = tablet
			return
		}
		o.Tablets = append(o.Tablets, tablet)
		o.Counts[tablet.State]++
	}
	heard := make(map[site.ID]bool, len(s.Contacts))
	for _, contact := range s.Contacts {
		heard[contact.ID] = true
		tablet := d.tablet(contact)
		if add(contact.ID, tablet); tablet.State != Silent && !s.Revoked[contact.ID] {
			d.live = append(d.live, contact)
		}
	}
	for _, member := range s.Roster {
		if !heard[member.ID] {
			add(member.ID, Tablet{State: Unheard})
		}
	}
	slices.SortStableFunc(o.Tablets, byNeed)
	o.Narrowest = d.narrowest()
	o.Why = d.why(o.Narrowest)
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

func (d *drawing) tablet(c watch.Contact) Tablet {
	has := func(flag watch.Flags) bool { return c.Flags&flag != 0 }
	t := Tablet{
		State: Current, Spare: has(watch.Spare), Quota: has(watch.Trimming), Contact: tenths((d.Now - c.Made).Seconds()),
		Behind: c.Behind, Intake: math.Round(c.Intake), Lag: tenths(float64(c.Behind) / max(d.Stream.Pace, c.Intake, 1)),
	}
	if has(watch.RoomKnown) {
		if t.DiskFree = &c.Free; !t.Quota && d.Stream.Pace >= 1 {
			t.DiskHours = tenths(float64(c.Free) / (slotBytes * d.Stream.Pace * time.Hour.Seconds()))
		}
	}
	for _, link := range c.Links {
		t.Links = append(t.Links, Link{To: d.name(link.Peer), Rate: math.Round(link.Rate)})
	}
	note := func(when bool, trouble string) {
		if when {
			t.Trouble = append(t.Trouble, trouble)
		}
	}
	low := t.DiskHours != nil && *t.DiskHours < lowHours || t.DiskFree != nil && !t.Quota && c.Free < lowBytes
	note(has(watch.DiskFailing), "disk full or failing")
	note(low && !has(watch.DiskFailing), "disk nearly full")
	note(has(watch.Damaged), "found damage on its disk")
	note(has(watch.Forgeries), "was sent forged data")
	note(d.names[c.ID] == "", "not on this post's roster")
	switch {
	case d.Now-c.Arrived > watch.Patience(c.Period, len(d.Roster)):
		t.State, t.Lag = Silent, nil
	case len(t.Trouble) > 0:
		t.State = Trouble
	case has(watch.CatchingUp) || *t.Lag >= behindLag:
		t.State = Behind
	}
	return t
}
