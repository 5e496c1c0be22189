package rollcall

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

const (
	// A call names the post's mostNewest latest orders, and the mostAsked that people have asked about last.
	mostNewest, mostAsked = 16, 8
	mostQuestions         = mostNewest + mostAsked
	// Past mostMarks, marks of calls for help give their places among the latest to other orders.
	mostMarks = 2
	// One of the asked gives its place to another after leastStay.
	leastStay = time.Second
	// mostRolls is for how many orders the post remembers who has received them.
	mostRolls = 1024
	// Calls are leastGap apart. Under a stream of orders that grows to mostGap, unless somebody asks.
	leastGap, mostGap = 500 * time.Millisecond, 8 * time.Second
	// longestExcerpt is the bytes of an order's body that its roll keeps.
	longestExcerpt = 200
)

// roll is who has answered this post about one order.
type roll struct {
	order   ledger.Order
	number  uint64 // of its question
	askedAt time.Duration
	states  []State // by member
	// before has each member's state until it acknowledged.
	before []State
	// otherNames stand until namesAt, since a rescue may bring more.
	otherNames []ledger.Name
	namesAt    time.Duration
}

func (r *roll) state(id site.ID) State {
	if int(id) < len(r.states) {
		return r.states[id]
	}
	return Missing
}

func (r *roll) raise(id site.ID, to State) {
	r.states = append(r.states, make([]State, max(int(id)+1-len(r.states), 0))...)
	r.before = append(r.before, make([]State, len(r.states)-len(r.before))...)
	if r.states[id] = max(r.states[id], to); r.states[id] != Acknowledged {
		r.before[id] = r.states[id]
	}
}

// caller is the post's part, for one term.
type caller struct {
	*Config
	// Each has the oldest first, and rolls includes the others. Those that are wanted wait for a place among the asked.
	rolls, newest, asked, wanted []*roll
	questions                    uint64
	serial                       uint32

	roster  []site.Member // as of the last call
	senders map[site.ID]sender

	search           search
	recorder         recorder
	callAt, calledAt time.Duration
	// wordsUntil is zero until the post asks for every word, and then says how long more may come.
	wordsUntil time.Duration
}

type sender struct {
	site.Member
	key []byte
}

func newCaller(config *Config, shelf *shelf, relay *relay) *caller {
	return &caller{
		Config: config, senders: map[site.ID]sender{}, callAt: control.Never, calledAt: -2 * mostGap,
		recorder: recorder{Config: config, shelf: shelf, relay: relay, open: newBatch(), startedAt: -recordGap},
	}
}

func (c *caller) deadline() time.Duration {
	return min(c.callAt, c.searchDue(), c.turnDue(), c.recorder.deadline())
}

// callSoon leaves the search time to find the rest of a batch of orders.
func (c *caller) callSoon(now time.Duration) {
	c.callAt = min(c.callAt, max(now+mostNewest*searchGap, c.calledAt+leastGap))
}

// turnDue is when the next roll that is wanted gets its place in the call. None loses its place before it has been called.
func (c *caller) turnDue() time.Duration {
	switch {
	case len(c.wanted) == 0:
		return control.Never
	case len(c.asked) < mostAsked:
		return 0
	case c.asked[0].askedAt > c.calledAt:
		return control.Never
	}
	return c.asked[0].askedAt + leastStay
}

// wake returns a new call, or nil.
func (c *caller) wake(now time.Duration) []byte {
	if now >= c.searchDue() {
		c.searchOn(now, now)
	}
	for ; now >= c.turnDue(); c.wanted = c.wanted[1:] {
		c.asked, c.wanted[0].askedAt = append(c.asked[max(len(c.asked)+1-mostAsked, 0):], c.wanted[0]), now
		c.callSoon(now)
	}
	c.recorder.wake(now)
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
	made := call{heading: heading{Epoch: c.Stream.Epoch(), Serial: c.serial, LinkKey: c.Identity.LinkKey}, wantsWords: c.wordsUntil > 0}
	if len(c.roster) > 0 {
		made.Known = c.roster[len(c.roster)-1].ID + 1
	}
	for _, r := range c.rolls {
		if c.isCalled(r) {
			made.questions = append(made.questions, question{r.number, r.order.Name, r.order.Cursor.Seq, r.order.From, r.order.To})
			c.recorder.record(entryOf(r.order.Update), &c.Identity.Member) // a later post lists this one
		}
	}
	return c.signCall(secret, made)
}

func (c *caller) isCalled(r *roll) bool {
	return slices.Contains(c.newest, r) || slices.Contains(c.asked, r)
}

func (c *caller) isListed(r *roll) bool { return c.isCalled(r) || slices.Contains(c.wanted, r) }

func (c *caller) rollOf(order ledger.Order) *roll {
	if at := slices.IndexFunc(c.rolls, func(r *roll) bool { return r.order.Cursor == order.Cursor }); at >= 0 {
		return c.rolls[at]
	}
	if len(c.rolls) == mostRolls {
		oldest := slices.IndexFunc(c.rolls, func(r *roll) bool { return !c.isCalled(r) })
		c.wanted = slices.DeleteFunc(c.wanted, func(r *roll) bool { return r == c.rolls[oldest] })
		c.rolls = slices.Delete(c.rolls, oldest, oldest+1)
	}
	c.questions++
	order.Body = bytes.Clone(order.Body[:min(len(order.Body), longestExcerpt)])
	c.rolls = append(c.rolls, &roll{order: order, number: c.questions})
	return c.rolls[len(c.rolls)-1]
}

// noteNewest puts an order in the call, if it is among the latest.
func (c *caller) noteNewest(now time.Duration, order ledger.Order) {
	at, found := slices.BinarySearchFunc(c.newest, order.Cursor.Seq, func(r *roll, seq uint64) int { return cmp.Compare(r.order.Cursor.Seq, seq) })
	if found || at == 0 && len(c.newest) == mostNewest && (isMark(order) || c.marks() <= mostMarks) {
		return
	}
	r := c.rollOf(order)
	if !c.isCalled(r) {
		r.askedAt = now
		c.callSoon(max(now, c.search.callAt))
	}
	if c.newest = slices.Insert(c.newest, at, r); len(c.newest) > mostNewest {
		oldest := slices.IndexFunc(c.newest, func(r *roll) bool { return isMark(r.order) || c.marks() <= mostMarks })
		c.newest = slices.Delete(c.newest, oldest, oldest+1)
	}
}

// isMark reports an order that only tells a crew that its call is seen. A reply has more after the call's name.
func isMark(order ledger.Order) bool {
	call, isAnswer := strings.CutPrefix(order.Label.Subject, packet.SeenPrefix)
	return isAnswer && !strings.Contains(call, "/")
}

func (c *caller) marks() (count int) {
	for _, r := range c.newest {
		if isMark(r.order) {
			count++
		}
	}
	return count
}

// ask has an order called in its turn.
func (c *caller) ask(now time.Duration, r *roll) {
	if !c.isListed(r) {
		c.wanted, r.askedAt = append(c.wanted, r), now
	}
}

// take enters a receipt in the rolls, if it is its tablet's own. It is not to be confirmed unless all its answers are recorded.
func (c *caller) take(one receipt) (_ proof, sound bool) {
	from, known := c.senderOf(one)
	if !known || from.key == nil || c.Stream.Shuns(&from.Member) {
		return proof{}, false
	}
	p := c.prove(from.key, one.words())
	if want, got := p.tag(), one.tag(); !hmac.Equal(want[:], got[:]) {
		return proof{}, false
	}
	for a := range readAnswers(one.answers) {
		e := entry{Name: a.name, State: a.state}
		var answered []*roll
		for _, r := range c.rolls {
			if r.number == a.number || a.number == 0 && r.order.Name == a.name {
				e.Name, e.Place, answered = r.order.Name, placeOf(r.order.Cursor), append(answered, r)
			}
		}
		if counts := a.state == Acknowledged || e.Place.Seq > 0; counts && (e.Name.IsZero() || !c.recorder.record(e, &from.Member)) {
			p, answered = proof{}, nil
		}
		for _, r := range answered {
			r.raise(from.ID, a.state)
		}
	}
	return p, p != proof{}
}

// awaitsWords is for a list of an earlier post's order, before that is called complete. A tablet may have lost its acknowledgement,
// and the post its sheet. Words are long, so only then are those sent that a post has once confirmed.
func (c *caller) awaitsWords(now time.Duration) bool {
	if c.wordsUntil == 0 {
		c.wordsUntil = now + gatherTime
		c.callSoon(now)
	}
	return now < c.wordsUntil
}

// takeWord reports false if the word must come again.
func (c *caller) takeWord(now time.Duration, word sheet) bool {
	author, sound := c.authorOf(word)
	at, listed := slices.BinarySearchFunc(c.roster, author.ID, byID)
	if !sound || c.Stream.Shuns(&author) || listed && c.roster[at].LinkKey != author.LinkKey {
		return true
	}
	if now < c.wordsUntil {
		c.wordsUntil = now + gatherTime
	}
	return c.recorder.record(entry{Name: word.Order, State: Acknowledged}, &author)
}

func byID(m site.Member, id site.ID) int { return cmp.Compare(m.ID, id) }

func (c *caller) senderOf(one receipt) (from sender, known bool) {
	at, listed := slices.BinarySearchFunc(c.roster, one.tablet, byID)
	if from, known = c.senders[one.tablet]; known && (listed && from.LinkKey == c.roster[at].LinkKey || !listed && !c.Stream.Shuns(&from.Member)) {
		return from, true
	}
	var err error
	if listed {
		from.Member = c.roster[at]
	} else if from.Member, err = c.Identity.CheckCertificate(one.certificate, c.Verify); err != nil || from.ID != one.tablet {
		return from, false
	}
	for _, r := range c.rolls { // two copies of the site's key can give out one number
		if r.state(from.ID) != Missing {
			r.states[from.ID], r.before[from.ID] = Missing, Missing
		}
	}
	from.key = c.sharedKey(from.LinkKey)
	c.senders[from.ID] = from
	return from, true
}
