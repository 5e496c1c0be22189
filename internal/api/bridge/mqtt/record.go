package mqtt

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidecast"
	"tidecast/internal/api/bridge"
)

const (
	recordSuffix = ".notes"
	// maxPast bounds the subscriptions of earlier runs that are remembered.
	maxPast = 10 * maxTopics
)

// record is what is remembered of a session, since MQTT has no way to ask a broker for any of it. The broker keeps
// it, so that it outlasts the machine and goes back with the session after a power cut. The folder has a copy.
type record struct {
	Format  int    `json:"format"`
	Session string `json:"session"`
	Named   bool   `json:"named,omitzero"` // by --session
	// Login tells the user of its latest run from any other.
	Login  string `json:"login,omitzero"`
	Topics topics `json:"topics"`
	// Before is set from a change of topics until all that the broker took under the earlier ones is published.
	Before []stage `json:"before,omitzero"`
	// Switches are the last two, since copies of one may still wait when the next begins.
	Switches []topicSwitch `json:"switches,omitzero"`
	// Past gives the meaning of identifiers that may still be on messages, and the filters that may still be in force.
	Past []subscription `json:"past"`
	// Doubled names the sessions that have had a topic at the same time as this one. It is nil where that was not noted.
	Doubled []string `json:"doubled,omitzero"`
	// Left says that a bridge with other topics has published what waited here, and that none with these has run since.
	Left bool `json:"left,omitzero"`
	// Term and Post are those of the post at which its latest run published.
	Term uint32 `json:"term,omitzero"`
	Post string `json:"post,omitzero"`

	// Place names the site and the broker, and Holder names this bridge to the post. The broker's copy has neither.
	Place  string `json:"place,omitzero"`
	Holder string `json:"holder,omitzero"`
	leftover
}

// stage is a session with the topics that it once had.
type stage struct {
	Session string `json:"session"`
	Topics  topics `json:"topics"`
}

// groupOf names a session's files and its lease. Two brokers may each have a session of one name.
func groupOf(place, session string) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %q", place, session))
	return fmt.Sprintf("mqtt-%x", hash[:8])
}

func (r *record) group() string { return groupOf(r.Place, r.Session) }

func loginOf(user string) string {
	hash := sha256.Sum256([]byte(user))
	return fmt.Sprintf("%x", hash[:8])
}

// succeeds reports that the record was written at a later post than this. Between two of one term, any order will do.
func (r *record) succeeds(post tidecast.Status) bool {
	return cmp.Or(cmp.Compare(r.Term, post.Term), cmp.Compare(r.Post, post.Name)) > 0 && r.Post != post.Name && !slices.Contains(post.Revoked, r.Post)
}

// sessions lists its own, and then any others that it has yet to drain.
func (r *record) sessions() []string {
	list := []string{r.Session}
	for _, s := range r.Before {
		if !slices.Contains(list, s.Session) {
			list = append(list, s.Session)
		}
	}
	return list
}

// follow notes that what a session has taken until now goes first.
func (r *record) follow(earlier record) {
	for _, s := range append(slices.Clone(earlier.Before), stage{earlier.Session, earlier.Topics}) {
		if !slices.ContainsFunc(r.Before, func(other stage) bool { return other.Session == s.Session && other.Topics.equal(s.Topics) }) {
			r.Before = append(slices.Clip(r.Before), s)
		}
	}
	r.remember(earlier.Past)
}

// turnTo begins a change of topics, and takes on the sessions that are retiring. There is only one barrier or switch at a time, so the topics may have to wait.
func (r *record) turnTo(t topics, retiring ...record) {
	var from []stage
	turns := !r.Topics.equal(t) && !r.hasMoves() && r.openSwitch() == nil
	if turns {
		if len(r.Topics.all()) > 0 {
			r.follow(*r)
			from = []stage{{r.Session, r.Topics}}
		}
		r.Topics = t
		r.remember(t.everySubscription())
	}
	for _, other := range retiring {
		for _, s := range other.Switches { // whose copies may wait there
			s.Over = true
			r.Switches = append([]topicSwitch{s}, r.Switches...)
		}
		if r.follow(other); !other.abandoned && !other.unused {
			from = append(from, stage{other.Session, other.Topics})
		}
	}
	if s := (topicSwitch{From: from, To: stage{r.Session, t}}); turns && s.sides().canBeTried() {
		r.Switches = append(slices.Clip(r.Switches), s)
	}
}

// openSwitch is nil unless one has yet to be over.
func (r *record) openSwitch() *topicSwitch {
	if last := len(r.Switches) - 1; last >= 0 && !r.Switches[last].Over {
		return &r.Switches[last]
	}
	return nil
}

// with gives a copy in which this is the latest switch.
func (r *record) with(s topicSwitch) record {
	next := *r
	next.Switches = append(slices.Clone(r.Switches[:len(r.Switches)-1]), s)
	return next
}

// changed gives a copy in which the change has ended.
func (r *record) changed() record {
	next := *r
	if s := r.openSwitch(); s != nil {
		over := *s
		over.Over = true
		next = r.with(over)
	}
	next.Before, next.Switches = nil, next.Switches[max(len(next.Switches)-2, 0):]
	return next
}

// hasMoves reports that some topic comes through another queue than it did before.
func (r *record) hasMoves() bool {
	return slices.ContainsFunc(r.Before, func(s stage) bool {
		if s.Session != r.Session {
			return overlaps(s.Topics.all(), r.Topics.all())
		}
		return overlaps(uncovered(r.Topics.Urgent, s.Topics.Urgent), s.Topics.Ordinary) || overlaps(uncovered(s.Topics.Urgent, r.Topics.Urgent), r.Topics.Ordinary)
	})
}

// hasMovedTo reports that a topic comes through this queue, and came through another before.
func (r *record) hasMovedTo(queue, topic string) bool {
	queueOf := func(s stage) string { return queueName(s.Session, matchesAny(s.Topics.Urgent, topic)) }
	return slices.ContainsFunc(r.Before, func(s stage) bool { return matchesAny(s.Topics.all(), topic) && queueOf(s) != queue }) &&
		queueOf(stage{r.Session, r.Topics}) == queue && matchesAny(r.Topics.all(), topic)
}

func (r *record) remember(more []subscription) {
	r.Past = slices.Clone(r.Past)
	for _, s := range more {
		r.Past = append(slices.DeleteFunc(r.Past, s.equal), s)
	}
	r.Past = r.Past[max(len(r.Past)-maxPast, 0):]
}

func (r *record) encode() []byte {
	r.Format = notesFormat
	content, _ := json.Marshal(r) // this type always encodes
	return content
}

var defaultName = regexp.MustCompile(`^tidecast[0-9a-f]{14}$`)

// parseRecord reports false for what no bridge would have written, since any client of the broker may publish there.
func parseRecord(content []byte) (r record, ok bool) {
	if ok = json.Unmarshal(content, &r) == nil && r.Format == notesFormat; r.Format == 0 {
		r, ok = convertRecord(content)
	}
	filters := r.Topics.all()
	for _, s := range r.Before {
		filters, ok = append(filters, s.Topics.all()...), ok && (s.Session == r.Session || defaultName.MatchString(s.Session))
	}
	identifiers := 0
	for _, s := range r.Switches {
		for _, st := range append(slices.Clip(s.From), s.To) {
			filters, ok = append(filters, st.Topics.all()...), ok && len(st.Topics.all()) <= maxPast
			identifiers += len(st.Topics.all()) * len(s.Tries)
		}
	}
	if s := r.openSwitch(); identifiers > 1<<18 || s != nil && (s.To.Session != r.Session || !s.To.Topics.equal(r.Topics)) {
		r.Switches = nil
	}
	for _, s := range r.Past {
		filters = append(filters, s.Filter)
	}
	return r, ok && (r.Named || defaultName.MatchString(r.Session)) && len(filters) <= 10*maxPast &&
		!slices.ContainsFunc(filters, func(filter string) bool { return !isFilter(filter) || len(filter) > maxText })
}

// readRecords gives the folder's records of a site.
func readRecords(b *bridge.Bridge, site string) (all []record) {
	names, _ := b.Disk.List() // the outbox tells of a failure
	for _, name := range names {
		if !strings.HasSuffix(name, recordSuffix) {
			continue
		}
		content, exists, err := readSmallFile(b, name)
		if !exists {
			continue // another bridge has just removed it
		} else if r, ok := parseRecord(content); !ok {
			b.Say("cannot read %s (%v): if the topics have changed, some readings that wait may come twice", b.PathOf(name), cmp.Or(err, bridge.ErrDamaged))
		} else if strings.HasPrefix(r.Place, site) {
			all = append(all, r)
		}
	}
	return all
}

func readSmallFile(b *bridge.Bridge, name string) (content []byte, exists bool, err error) {
	file, err := b.Disk.Open(name, false)
	if err != nil {
		return nil, false, err
	}
	data, err := bridge.ReadAll(file)
	_ = file.Close() // nothing was written
	content, _ = bridge.FirstRecord(name, data)
	return content, true, err
}

func saveRecord(b *bridge.Bridge, r record) error {
	name := r.group() + recordSuffix
	err := b.ReplaceFile(name, bridge.AppendRecord(nil, name, r.encode()))
	if err != nil {
		b.Say("cannot write %s: %v", b.PathOf(name), err)
	}
	return err
}
