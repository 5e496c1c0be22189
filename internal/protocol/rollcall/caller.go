package rollcall

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

const (
	// A call names the post's mostNewest latest orders, and the mostAsked that people have asked about last.
	mostNewest, mostAsked = 16, 8
	mostQuestions         = mostNewest + mostAsked
	// mostRolls is how many orders' receipts the post remembers.
	mostRolls = 128
	// Calls are leastGap apart. Under a stream of orders that grows to mostGap, unless somebody asks.
	leastGap, mostGap = 500 * time.Millisecond, 8 * time.Second
	// The search for new orders reads a packet every searchGap, and at most mostSearched.
	searchGap    = 2 * time.Millisecond
	mostSearched = 1024
	// longestExcerpt is the bytes of an order's body that its roll keeps.
	longestExcerpt = 200
)

// roll is who has answered for one order.
type roll struct {
	order   ledger.Order
	number  uint64 // of its latest question
	askedAt time.Duration
	states  map[site.ID]State
}

// caller is the post's part, for one term. The next post asks afresh, so nothing is saved.
type caller struct {
	*Config
	// Each has the oldest first, and rolls includes the others.
	rolls, newest, asked []*roll
	questions            uint64
	serial               uint32

	roster  []site.Member // as of the last call
	senders map[site.ID]sender

	search                search
	callAt, calledAt, gap time.Duration
}

type sender struct {
	site.Member
	key []byte
}

// search goes back by the packets' skips from top, and has got to at. An earlier one has been through those before floor.
type search struct {
	floor, at, top uint64
	steps          int
	found          []ledger.Order // the newest first
	due            time.Duration
}

func newCaller(config *Config) *caller {
	return &caller{Config: config, senders: map[site.ID]sender{}, callAt: control.Never, calledAt: -2 * mostGap}
}

func (c *caller) searchDue() time.Duration {
	if top, _ := c.Stream.Quiet(); top > c.search.floor {
		return c.search.due
	}
	return control.Never
}

func (c *caller) deadline() time.Duration { return min(c.callAt, c.searchDue()) }

// wake returns a new call, or nil.
func (c *caller) wake(now time.Duration) []byte {
	if now >= c.searchDue() {
		c.searchOn(now)
	}
	if now < c.callAt {
		return nil
	}
	_, secret := c.Stream.PostKeys()
	if secret == nil {
		c.callAt = now + mostGap
		return nil
	}
	c.serial++
	c.callAt, c.calledAt, c.roster = control.Never, now, c.Roster()
	made := call{heading: heading{Epoch: c.Stream.Epoch(), Serial: c.serial, LinkKey: c.Identity.LinkKey}}
	if len(c.roster) > 0 {
		made.Known = c.roster[len(c.roster)-1].ID + 1
	}
	for _, r := range c.rolls {
		if c.isCalled(r) {
			made.questions = append(made.questions, question{r.number, r.order.FirstPlace(), r.order.From, r.order.To})
		}
	}
	return c.signCall(secret, made)
}

// searchOn passes over crews' reports, so that no tablet can push the post's orders out of the call.
func (c *caller) searchOn(now time.Duration) {
	s := &c.search
	if s.steps == 0 {
		s.top, _ = c.Stream.Quiet()
		s.at = s.top
	}
	orders, quiet := c.Stream.OrdersIn(s.at - 1)
	for _, order := range slices.Backward(orders) {
		if order.Label.Sender == "" && len(s.found) < mostNewest {
			s.found = append(s.found, order)
		}
	}
	s.at, s.steps, s.due = quiet, s.steps+1, now+searchGap
	if s.at > s.floor && s.steps < mostSearched && len(s.found) < mostNewest {
		return
	}
	if c.gap = min(max(2*c.gap, leastGap), mostGap); now-c.calledAt > c.gap {
		c.gap = leastGap
	}
	for _, order := range slices.Backward(s.found) {
		c.include(now, order, &c.newest, mostNewest)
	}
	*s = search{floor: s.top, due: now + c.gap}
}

func (c *caller) isCalled(r *roll) bool {
	return slices.Contains(c.newest, r) || slices.Contains(c.asked, r)
}

// include puts an order's roll at the end of one of the call's two lists.
func (c *caller) include(now time.Duration, order ledger.Order, list *[]*roll, most int) *roll {
	at := slices.IndexFunc(c.rolls, func(r *roll) bool { return r.order.Cursor == order.Cursor })
	if at < 0 {
		if len(c.rolls) == mostRolls {
			oldest := slices.IndexFunc(c.rolls, func(r *roll) bool { return !c.isCalled(r) })
			c.rolls = slices.Delete(c.rolls, oldest, oldest+1)
		}
		order.Body = bytes.Clone(order.Body[:min(len(order.Body), longestExcerpt)])
		at, c.rolls = len(c.rolls), append(c.rolls, &roll{order: order, states: map[site.ID]State{}})
	}
	r := c.rolls[at]
	if !c.isCalled(r) {
		c.questions++
		r.number, r.askedAt, c.callAt = c.questions, now, max(now, c.calledAt+leastGap)
	}
	others := slices.DeleteFunc(*list, func(other *roll) bool { return other == r })
	*list = append(others[max(len(others)+1-most, 0):], r)
	return r
}

// take enters a receipt in the rolls, if it is its tablet's own.
func (c *caller) take(one receipt) (_ proof, sound bool) {
	from, known := c.senderOf(one)
	if !known || from.key == nil || c.Stream.Shuns(&from.Member) {
		return proof{}, false
	}
	p := c.prove(from.key, one.words())
	if want, got := p.tag(), one.tag(); !hmac.Equal(want[:], got[:]) {
		return proof{}, false
	}
	for number, state := range readAnswers(one.answers) {
		if at := slices.IndexFunc(c.rolls, func(r *roll) bool { return r.number == number }); at >= 0 {
			c.rolls[at].states[from.ID] = max(c.rolls[at].states[from.ID], state)
		}
	}
	return p, true
}

func byID(m site.Member, id site.ID) int { return cmp.Compare(m.ID, id) }

func (c *caller) senderOf(one receipt) (from sender, known bool) {
	if from, known = c.senders[one.tablet]; known {
		return from, true
	}
	var err error
	if at, listed := slices.BinarySearchFunc(c.roster, one.tablet, byID); listed {
		from.Member = c.roster[at]
	} else if from.Member, err = c.Identity.CheckCertificate(one.certificate, c.Verify); err != nil || from.ID != one.tablet {
		return from, false
	}
	from.key = c.sharedKey(from.LinkKey)
	c.senders[from.ID] = from
	return from, true
}
