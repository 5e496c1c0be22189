package bridge

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"
)

const (
	notesSuffix, LockSuffix = ".notes", ".lock"
	// maxPastTopics bounds the filters of earlier runs that are remembered.
	maxPastTopics = 10 * maxTopics
)

// sessionNotes is what a bridge remembers of a pair of sessions. MQTT has no way to ask a broker for any of it.
type sessionNotes struct {
	// Place names the site and the broker.
	Place   string `json:"place"`
	Session string `json:"session"`
	Named   bool   `json:"named,omitzero"` // by --session, not after its topics
	// Holder names this bridge to the post, so that it has its lease back at once after a restart.
	Holder string `json:"holder"`
	// Login tells the user of its latest run from any other. Earlier releases did not note it.
	Login string `json:"login,omitzero"`
	// Upgraded says that one of those releases had this session, so that any other which they noted is a neighbour's.
	Upgraded bool `json:"upgraded,omitzero"`
	// Topics are those of its latest run, and Asked says which of them were urgent.
	Topics []string `json:"topics"`
	Asked  *topics  `json:"asked,omitzero"`
	// Ceded are the filters that other sessions have taken on since that run. For those in Emptied, nothing waits here.
	Ceded   []string `json:"ceded,omitzero"`
	Emptied []string `json:"emptied,omitzero"`
	// Term and Post are those of the post at which that run published.
	Term uint32 `json:"term,omitzero"`
	Post string `json:"post,omitzero"`
	// Filters may still be in the sessions, and Past gives the meaning of identifiers that may still be on messages.
	Filters []string       `json:"filters"`
	Past    []subscription `json:"past"`
	// Returned says when this broker was found to have nothing of a borrowed spool.
	Returned map[string]time.Time `json:"returned,omitzero"`
	// Subscribed is the topics that were last wholly in force, and CaughtUp those under which all that waits was taken.
	Subscribed *topics `json:"subscribed,omitzero"`
	CaughtUp   *topics `json:"caught_up,omitzero"`
}

// lease also names the sessions' files. Two brokers may each have a session of one name.
func (n *sessionNotes) lease() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s %q", n.Place, n.Session))
	return fmt.Sprintf("mqtt-%x", hash[:8])
}

func loginOf(user string) string {
	hash := sha256.Sum256([]byte(user))
	return fmt.Sprintf("%x", hash[:8])
}

// remember comes before any subscription to these topics.
func (n *sessionNotes) remember(t topics) {
	if n.Holder == "" {
		n.Holder = rand.Text()
	}
	n.Topics, n.Asked = t.all(), &t
	n.addPast(sortedSet(t.filters()), slices.Concat(t.subscriptions(true, true), t.subscriptions(false, true)))
}

func (n *sessionNotes) addPast(filters []string, past []subscription) {
	n.Filters = keepLatest(n.Filters, filters, func(a, b string) bool { return a == b })
	n.Past = keepLatest(n.Past, past, func(a, b subscription) bool {
		return a.Filter == b.Filter && a.Cession == b.Cession && slices.Equal(a.Yields, b.Yields)
	})
}

func keepLatest[T any](past, now []T, same func(T, T) bool) []T {
	all := append(slices.DeleteFunc(slices.Clone(past), func(old T) bool {
		return slices.ContainsFunc(now, func(other T) bool { return same(old, other) })
	}), now...)
	return all[max(len(all)-maxPastTopics, 0):]
}

// heldNotes are notes whose lock this bridge has, so that no other on the machine uses their sessions.
type heldNotes struct {
	sessionNotes
	lock  io.Closer
	saved string
}

func (h *heldNotes) release() { _ = h.lock.Close() } // nothing was written to it

// readNotes returns empty notes where there are none, or they are damaged.
func (b *Bridge) readNotes(name string) (notes sessionNotes, saved string, err error) {
	file, err := b.Disk.Open(name, false)
	if errors.Is(err, fs.ErrNotExist) {
		return notes, "", nil
	} else if err != nil {
		return notes, "", err
	}
	defer func() { _ = file.Close() }()
	data, err := ReadAll(file)
	content, _ := firstRecord(name, data)
	if err == nil && json.Unmarshal(content, &notes) != nil {
		err = ErrDamaged
	}
	return notes, string(content), err
}

// holdNotes fails with vfs.ErrInUse if another bridge has them.
func (b *Bridge) holdNotes(place, session string) (_ *heldNotes, err error) {
	h := &heldNotes{sessionNotes: sessionNotes{Place: place, Session: session}}
	name := h.lease()
	if h.lock, err = b.Disk.Lock(name + LockSuffix); err != nil {
		return nil, err
	}
	if h.sessionNotes, h.saved, err = b.readNotes(name + notesSuffix); err != nil {
		b.Say("cannot read %s (%v): if the topics have changed, some readings that wait may come twice", b.PathOf(name+notesSuffix), err)
	}
	h.Place, h.Session = place, session
	return h, nil
}

func (b *Bridge) saveNotes(h *heldNotes) error {
	name := h.lease() + notesSuffix
	content, _ := json.Marshal(h.sessionNotes) // these types always encode
	if string(content) == h.saved {
		return nil
	}
	err := b.ReplaceFile(name, AppendRecord(nil, name, content))
	if err != nil {
		b.Say("cannot write %s: %v", b.PathOf(name), err)
	} else {
		h.saved = string(content)
	}
	return err
}

// inherit is for a bridge's first run with a --broker, which may be another address of one that the folder knows.
func (b *Bridge) inherit(own *sessionNotes, site string) {
	for _, notes := range b.allNotes() {
		if notes.Session == own.Session && strings.HasPrefix(notes.Place, site) {
			own.addPast(notes.Filters, notes.Past)
		}
	}
}

func (b *Bridge) allNotes() (all []sessionNotes) {
	names, _ := b.Disk.List() // the outbox tells of a failure
	for _, name := range names {
		if !strings.HasSuffix(name, notesSuffix) {
			continue
		} else if notes, _, err := b.readNotes(name); err == nil {
			all = append(all, notes)
		}
	}
	return all
}
