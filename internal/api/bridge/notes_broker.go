package bridge

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast"
)

// A session outlasts the folder, the machine and the address from which it was used. So the broker has a copy of its notes,
// as a retained message on a topic that no wildcard matches. With a broker that forbids that, a bridge knows only its folder.

const (
	notesTopic = "$tidecast/"
	// notesClient is added to a session's name for a connection of its own, since a broker may hang up on what it forbids.
	notesClient = "-notes"
	notesTime   = 10 * time.Second
)

var defaultName = regexp.MustCompile(`^tidecast[0-9a-f]{14}$`)

// errTooSoon keeps a bridge from another post's session until the notes can name its own. Until then the other's bridge
// would take the session back, and both would have the same readings.
var errTooSoon = errors.New("the post has yet to accept")

// succeeds reports that the notes were written at a later post than this. Between two of one term, any order will do.
func (n *sessionNotes) succeeds(post tidecast.Status) bool {
	return cmp.Or(cmp.Compare(n.Term, post.Term), cmp.Compare(n.Post, post.Name)) > 0 && n.Post != post.Name && !slices.Contains(post.Revoked, n.Post)
}

// consultBroker brings the folder's notes and the broker's up to date with each other, before any session is opened.
// It fails with errNewTurn if the broker knows of a session or a bridge that the turn has not reckoned with.
func (t *turn) consultBroker(ctx context.Context, former []*heldNotes) error {
	own, post, news := t.session(t.site), t.latest.Load().Status, false
	asking := &packets.Subscribe{PacketID: 1, Properties: new(packets.Properties), Subscriptions: []packets.SubOptions{{Topic: notesTopic + t.site + "/+"}}}
	ask, hangUp := t.visitBroker(ctx)
	defer hangUp()
	unheld := t.unheldFormer()
	kept := ask(asking)
	for _, content := range kept {
		var found sessionNotes
		if json.Unmarshal(content, &found) != nil || !found.isSound() {
			continue
		}
		if found.Session != own {
			t.importNotes(found, string(content), former)
			continue
		}
		t.revise(func(n *sessionNotes) {
			n.addPast(nil, slices.DeleteFunc(found.Past, func(s subscription) bool { return s.Cession == "" }))
		})
		if t.successor == nil && found.succeeds(post) {
			t.successor, news = &found, true
		} else if t.successor == nil && found.Post != "" && found.Post != post.Name && !post.Accepting {
			return errTooSoon
		}
		if t.successor != nil && found.Login == loginOf(t.User) { // it then writes no notes, whose echo would show that
			t.brokerKeepsNotes.Store(true)
		}
	}
	t.tellOfOtherUsers()
	t.noting.Lock()
	news = news || slices.ContainsFunc(former, func(n *heldNotes) bool { return !t.mayOpen(&n.sessionNotes) })
	t.noting.Unlock()
	if news || slices.ContainsFunc(t.unheldFormer(), func(session string) bool { return !slices.Contains(unheld, session) }) {
		return errNewTurn
	}
	if t.noteCessions(former); t.successor != nil {
		return nil
	}
	t.revise(func(n *sessionNotes) {
		if post.Accepting { // or else it may have been replaced
			n.Term, n.Post = post.Term, post.Name
		} else if n.Post == "" { // with no term, it succeeds none
			n.Post = post.Name
		}
	})
	if echoes := ask(t.copiesOf(append([]*heldNotes{t.notes}, former...)...)...); len(echoes) > 0 {
		t.brokerKeepsNotes.Store(true)
	}
	return nil
}

// isSound is false for what no bridge would have written, since any client of the broker may publish there.
func (n *sessionNotes) isSound() bool {
	filters := slices.Concat(n.Topics, n.Filters)
	for _, t := range []*topics{n.Asked, n.Subscribed} {
		if t != nil {
			filters = append(filters, t.all()...)
		}
	}
	return (n.Named || defaultName.MatchString(n.Session)) && len(filters) <= 2*maxPastTopics &&
		!slices.ContainsFunc(filters, func(filter string) bool { return !isFilter(filter) || len(filter) > maxMQTTText })
}

// importNotes saves what the broker says of another session. That may be what it said earlier, since its sessions go back with its notes after a power cut.
func (t *turn) importNotes(found sessionNotes, content string, former []*heldNotes) {
	if last, _ := t.imported.Swap(found.Session, content); last == content || found.Named {
		return
	}
	merge := func(n *sessionNotes) {
		n.Topics, n.Asked, n.Subscribed, n.Term, n.Post = found.Topics, found.Asked, found.Subscribed, found.Term, found.Post
		n.Ceded, n.Emptied, n.Login = found.Ceded, found.Emptied, found.Login
		n.addPast(found.Filters, found.Past)
	}
	if i := slices.IndexFunc(former, func(n *heldNotes) bool { return n.Session == found.Session }); i >= 0 {
		t.reviseNotes(former[i], merge)
	} else if notes, err := t.holdNotes(t.place(t.site), found.Session); err == nil {
		t.reviseNotes(notes, merge)
		notes.release()
	}
}

// tellBroker gives it the latest of a former session's notes.
func (t *turn) tellBroker(ctx context.Context, notes *heldNotes) {
	ask, hangUp := t.visitBroker(ctx)
	defer hangUp()
	ask(t.copiesOf(notes)...)
}

// copiesOf leaves out what belongs to this folder and address. Its own notes are as they are about to be.
func (t *turn) copiesOf(list ...*heldNotes) (copies []io.WriterTo) {
	t.noting.Lock()
	defer t.noting.Unlock()
	for _, held := range list {
		n := held.sessionNotes
		if n.Place, n.Holder, n.Returned, n.CaughtUp = "", "", nil, nil; held == t.notes {
			n.Subscribed = n.Asked
		}
		content, _ := json.Marshal(n) // these types always encode
		t.imported.Store(n.Session, string(content))
		copies = append(copies, &packets.Publish{Topic: notesTopic + t.site + "/" + n.lease(), Retain: true, Payload: content, Properties: new(packets.Properties)})
	}
	return copies
}

// visitBroker makes a connection that leaves no session. ask sends packets, and returns by topic the payloads that come before the broker
// has shown that it has read them. After any failure it does nothing: the sessions' own connections tell of those that matter.
func (t *turn) visitBroker(ctx context.Context) (ask func(...io.WriterTo) map[string][]byte, hangUp func()) {
	ctx, cancel := context.WithTimeout(ctx, notesTime)
	nothing, name := func(...io.WriterTo) map[string][]byte { return nil }, t.session(t.site)+notesClient
	if t.hasOneSession.Load() {
		return nothing, cancel
	}
	link, err := t.address.connect(ctx, name, t.User, t.Password)
	if err != nil {
		return nothing, cancel
	} else if t.namesClientsItself(ctx) {
		_ = link.Close() // the session must stay
		return nothing, cancel
	}
	context.AfterFunc(ctx, func() { _ = link.Close() })
	ask = func(list ...io.WriterTo) (payloads map[string][]byte) {
		payloads = map[string][]byte{}
		// The second ping is for a broker that sends retained messages a moment after it has answered.
		for range 2 {
			number, err := link.ping(list...)
			for list = nil; err == nil && link.pingAnswers.Load() < number; {
				var packet any
				if packet, err = link.read(); err != nil {
					return payloads
				} else if a, ok := packet.(*arrival); ok {
					payloads[a.topic] = a.payload
				}
			}
		}
		return payloads
	}
	return ask, func() {
		link.endIfNew()
		cancel()
	}
}

// namesClientsItself is for when this bridge has a connection. A broker that then has a session for a name that
// nobody has used gives all of a user's connections the same one, and need not say so.
func (t *turn) namesClientsItself(ctx context.Context) bool {
	if !t.hasTriedNames.Load() {
		if link, err := t.address.connect(ctx, "tidecast-"+rand.Text()[:10], t.User, t.Password); err == nil {
			t.hasOneSession.Store(link.SessionPresent)
			t.hasTriedNames.Store(true)
			link.endIfNew()
		} else if !errors.As(err, new(rejection)) {
			return true // until it is known
		}
	}
	return t.hasOneSession.Load()
}

// endIfNew closes the connection, and has the broker forget its session unless that was there before.
func (l *brokerLink) endIfNew() {
	end := &packets.Disconnect{Properties: new(packets.Properties)}
	if !l.SessionPresent {
		end.Properties.SessionExpiryInterval = new(uint32(0))
	}
	_, _ = l.write(end), l.Close() // the session expires anyway
}
