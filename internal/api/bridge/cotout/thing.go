package cotout

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
)

// messageLife is how long an alarm that nobody cancels, or a chat message, is still served.
const messageLife = 24 * time.Hour

// rank is all that orders the events of one uid.
type rank struct {
	place  tidecast.Cursor
	timing cot.Timing
}

func (r rank) compare(other rank) int {
	return r.timing.Compare(other.timing, r.place.Compare(other.place))
}

// word is an event in the stream, or another update that may end one.
type word struct {
	cot.Event
	rank
	cursor tidecast.Cursor // of its update, which for a recovered one is not its place
	sum    uint64          // of that update's body
	// astray says that the stream has left its branch, and has yet to bring it again.
	astray bool
	// unvouched says that the node cannot even say whose that branch was.
	unvouched bool
	// warning tells clients that it is not confirmed. A marker is renamed instead.
	renamed bool
	warning []byte
	// search is the first that can clear a doubt about it, or zero if there is none. hidden says that clients must wait for that.
	search int
	hidden bool

	// label is its update's subject in the state. replaces says that it ends that one's earlier words, and removes that it does no more.
	label              string
	replaces, removes  bool
	published, expires time.Time
	replacedBy         uint64 // the number of an update, or zero
	expired            bool

	// movedTo makes anew a call for help that had no fix, and so is shown wherever its crew is.
	movedTo func(cot.Point) []byte
	// private is a chat message that each device gets in its own conversation with the sender. read says that one has been shown it.
	private      *cot.Message
	read, urgent bool
	// sender and sent are those of a crew's report, and report its subject. dropped says that this has since shown something else.
	sender, report       string
	sent                 time.Time
	dropped, mayBeAstray bool
}

func (w *word) isEvent() bool { return w.XML != nil }

// belies reports that a word from a branch has named this one's place for other bytes, as only a thief would.
func (w *word) belies(held *word) bool {
	return held.astray && held.place == w.place && held.sum != w.sum && !w.place.Term.IsZero()
}

func (w *word) hasEnded() bool { return w.replacedBy != 0 || w.expired || w.dropped }

var sumSeed = maphash.MakeSeed()

func sumOf(u tidecast.Update) uint64 { return maphash.Bytes(sumSeed, u.Body) }

func newWord(u tidecast.Update, event cot.Event, sum uint64) *word {
	// Updates that were recovered with no origin are before all others, and in order among themselves.
	place := cmp.Or(u.Place(), tidecast.Cursor{Seq: u.Cursor.Seq})
	return &word{Event: event, rank: rank{place, event.Timing(u.Time, u.Recovered)}, cursor: u.Cursor, sum: sum, published: u.Time, urgent: u.Urgent, sender: u.Sender, sent: u.Sent}
}

// wordIn takes one of the post's own updates as it is. It returns nil if that is no event, and can end none.
func wordIn(u tidecast.Update) *word {
	event, err := cot.Parse(u.Body)
	if err != nil || event.IsControl() {
		event = cot.Event{}
	}
	if event.XML == nil && u.Subject == "" {
		return nil
	}
	w := newWord(u, event, sumOf(u))
	w.label, w.removes = u.Subject, u.Removes
	// The labels that cot-in gives only repeat what its events say, and know less of their order.
	bridged := w.isEvent() && strings.HasPrefix(u.Subject, "cot/"+event.Subject())
	if w.replaces = u.Subject != "" && !bridged; w.replaces && u.Expires > 0 {
		w.expires = u.Time.Add(u.Expires)
	}
	return w
}

var endOfTime = time.Unix(1<<40, 0)

// until is when clients no longer need the event. A removal stands for good: a client keeps its markers
// across a restart, and nothing tells which removals it has missed.
func (w *word) until() time.Time {
	switch {
	case w.Deletes != "" || w.IsCancel() || w.Archived || w.private != nil && w.sender == "": // no clock may hide an order
		return endOfTime
	case w.IsAlarm() || w.IsChat(): // a sender whose clock is behind must be heard too
		return time.UnixMilli(max(w.Stale.UnixMilli(), w.timing.Arrived)).Add(messageLife)
	}
	return w.Stale
}

func (w *word) stands(now time.Time) bool { return now.Before(w.until()) }

// thing is one uid. It outlives its events, so that an older one with a later stale time does not come back.
type thing struct {
	uid string
	// words has the latest event, and the latest notice of a lost connection, for each list of addressees.
	words []*word
	// retraction undoes an event that has left the stream, on a client that gets nothing in its place.
	retraction *cot.Event
	// shownUntil is how long a client may be showing one of its events as live.
	shownUntil time.Time
}

// latestFor returns the last event that a client may see, and the notice that greys it out, if that is later.
func (t *thing) latestFor(names []string) (event, notice *word) {
	for _, w := range t.words {
		latest := &event
		if w.Disconnects != "" {
			latest = &notice
		}
		if !w.hidden && (w.Disconnects == "" || !w.hasEnded()) && cot.IsFor(w.To, names) && (*latest == nil || w.compare((*latest).rank) > 0) {
			*latest = w
		}
	}
	if event != nil && notice != nil && notice.compare(event.rank) < 0 {
		return event, nil
	}
	return event, notice
}

// retract has one retraction serve for all, which goes to everybody if the addressees differ.
func (t *thing) retract(xml []byte, to []string) {
	if t.retraction != nil && !slices.Equal(t.retraction.To, to) {
		to = nil
	}
	t.retraction = &cot.Event{XML: xml, To: to}
}

func (t *thing) retractionFor(names []string) *cot.Event {
	if t.retraction == nil || !cot.IsFor(t.retraction.To, names) {
		return nil
	}
	return t.retraction
}

func (t *thing) indexOfKind(w *word) int {
	return slices.IndexFunc(t.words, func(held *word) bool { return held.Disconnects == w.Disconnects && slices.Equal(held.To, w.To) })
}

// keep does nothing if a later word of the same kind is known. One that nobody vouches for hides nothing of the stream's, unless it calls for help.
func (t *thing) keep(w *word) {
	i := t.indexOfKind(w)
	if i < 0 {
		t.words = append(t.words, w)
	} else if held := t.words[i]; w.place == held.place && held.renamed || w.belies(held) {
		t.words[i] = w
	} else if w.place == held.place && !held.dropped {
		held.rank, held.cursor, held.astray, held.mayBeAstray, held.unvouched, held.warning = w.rank, w.cursor, false, false, false, nil
	} else if w.report != "" && w.report == held.report {
		if w.succeeds(held) {
			t.words[i] = w
		}
	} else if w.compare(held.rank) > 0 || held.unvouched && !held.IsAlarm() {
		t.words[i] = w
	}
}

// place is that of its last word.
func (t *thing) place() (last tidecast.Cursor) {
	for _, w := range t.words {
		if w.place.Compare(last) > 0 {
			last = w.place
		}
	}
	return last
}

// worth is how much a client would miss it.
type worth int

const (
	expired worth = iota
	standing
	alarming
)

func (t *thing) worth(now time.Time, greedy map[string]bool) (most worth) {
	if t.retraction != nil {
		most = standing
	}
	for _, w := range t.words {
		if !w.stands(now) || greedy[w.sender] {
			continue
		} else if most = standing; w.IsAlarm() {
			return alarming
		}
	}
	return most
}

func (t *thing) size() (bytes int) {
	for _, w := range t.words {
		bytes += len(w.XML)
	}
	if t.retraction != nil {
		bytes += len(t.retraction.XML)
	}
	return bytes
}
