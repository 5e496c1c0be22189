package mqtt

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"
)

// notesClient is added to a session's name for a connection of its own, since a broker may hang up on what it forbids.
const notesClient = "-notes"

const allowNotes = "add `topic readwrite $tidecast/#` to the broker's access list for this bridge's user (tidecast/# if it forbids $ topics)"

var (
	// shelfRoots are tried in turn. No wildcard matches the first, but some brokers forbid it.
	shelfRoots = []string{"$tidecast/", "tidecast/"}
	// noteSizes are tried in turn, since a broker may have a limit of which it does not tell.
	noteSizes = []int{1000, 150}
	ownTopic  = regexp.MustCompile(`^\$?tidecast/[0-9a-f]{32}/`)
)

// shelf is where a broker lets a site's bridges keep notes.
type shelf struct {
	root string // empty if it does not
	room int    // for a note
	// retains says that notes are retained messages. Otherwise they wait in the queue of a client that is there for nothing else.
	retains bool
	// packetRoom is what the broker says that a packet may hold. It is zero until the broker has been asked.
	packetRoom int
	// witnessRoot is set if there can be no notes, but witnesses.
	witnessRoot string
	// isUnranked says that a trial there has shown another order of copies than byRank.
	isUnranked bool
}

func (s shelf) handoverTopic(queue string) string {
	return fmt.Sprintf("%soffers-%016x/", s.root, xxhash.Sum64String(queue))
}

func (s shelf) recordTopic(session string) string { return s.root + groupOf("", session) }

func (s shelf) keeps(r record) bool {
	return s.retains && len(s.recordTopic(r.Session))+len(r.encode()) <= s.packetRoom
}

func (l *brokerLink) storing(s shelf, topic string, content []byte) io.WriterTo {
	packet := &packets.Publish{Topic: topic, Retain: s.retains, Payload: content, Properties: new(packets.Properties)}
	if !s.retains {
		packet.QoS, packet.PacketID = 1, l.nextPacketID()
	}
	return packet
}

// visit has a connection that leaves no session. It does nothing if the broker allows the bridge no second client.
func (r *run) visit(ctx context.Context, session string, use func(*brokerLink) error) error {
	link, err := r.connect(ctx, session+notesClient+rand.Text()[:4])
	if errors.As(err, new(rejection)) && r.shelf.root == "" {
		r.shelf.packetRoom = 1
		return nil // the session's own connection tells of any refusal that matters
	} else if err != nil {
		return err
	}
	defer link.hangUp(!link.SessionPresent)
	defer context.AfterFunc(ctx, func() { _ = link.Close() })()
	// A broker that has a session for a name that nobody has used gives all of a user's connections the same one, and need not say so.
	r.hasOneSession = r.hasOneSession || link.SessionPresent
	return use(link)
}

// findShelf tries what the broker allows. A hang-up counts as a no only if it comes twice.
func (r *run) findShelf(ctx context.Context, site, session string) error {
	nothing := func(*brokerLink) error { return nil }
	if err := r.visit(ctx, session, func(*brokerLink) error { return r.visit(ctx, session, nothing) }); err != nil {
		return err
	}
	for _, root := range shelfRoots {
		for _, size := range noteSizes {
			for tries, hungUp := 0, true; hungUp && tries < 2; tries++ {
				err := r.visit(ctx, session, func(l *brokerLink) error {
					s, err := r.tryShelf(l, root+site+"/", size)
					s.isUnranked = s.root != "" && l.hasSubscriptionIDs() && l.sendsUnranked(s)
					r.shelf, hungUp = s, err != nil
					return nil
				})
				if err != nil || r.shelf.root != "" {
					return err
				}
			}
		}
	}
	for _, root := range shelfRoots {
		err := r.visit(ctx, session, func(l *brokerLink) error {
			if l.keepsWitnesses(root + site + "/") {
				r.shelf.witnessRoot = root + site + "/"
			}
			return nil
		})
		if err != nil || r.shelf.witnessRoot != "" {
			return err
		}
	}
	return nil
}

func (r *run) tryShelf(l *brokerLink, root string, size int) (shelf, error) {
	s := shelf{root: root, retains: isAvailable(l.Properties.RetainAvailable), packetRoom: l.packetRoom()}
	none, topic := shelf{packetRoom: s.packetRoom}, s.handoverTopic(rand.Text())+summaryName
	s.room = min(size, s.packetRoom-len(topic))
	// A bridge that was sent its own notes at QoS 1 would never be done noting those.
	if s.room < slices.Min(noteSizes) || !s.retains && (r.hasOneSession || matchesAny(r.topics().all(), topic)) {
		return none, nil
	}
	steps := []io.WriterTo{l.subscribing(packets.SubOptions{Topic: topic}), l.storing(s, topic, make([]byte, s.room))}
	if s.retains {
		steps = []io.WriterTo{steps[1], steps[0]}
	}
	_, err := l.ask(steps[0])
	came, _ := l.ask(steps[1])
	_, failed := l.ask(append(l.unsubscribing([]string{topic}), l.storing(s, topic, nil))...)
	if err = errors.Join(err, failed); err != nil || len(latestOf(came, topic)[""]) != s.room {
		return none, err
	}
	return s, nil
}

// ask sends packets, and returns what comes before the broker has shown that it has read them.
func (l *brokerLink) ask(list ...io.WriterTo) (came []any, err error) {
	// A broker may send what it keeps a moment after it has answered, so this goes on until an answer comes alone.
	for before := -1; before != len(came) && err == nil; list = nil {
		if list == nil {
			before = len(came)
		}
		var number int64
		for number, err = l.ping(list...); err == nil && l.pingAnswers.Load() < number; {
			var packet any
			packet, err = l.read()
			_, isAnswer := packet.(*packets.Suback)
			if a, ok := packet.(*arrival); isAnswer || ok && err == nil && ownTopic.MatchString(a.topic) {
				came = append(came, packet)
			}
		}
	}
	return came, err
}

// latestOf gives the notes whose topics have a prefix, by the rest of those.
func latestOf(came []any, prefix string) map[string][]byte {
	notes := map[string][]byte{}
	for _, packet := range came {
		if a, ok := packet.(*arrival); ok && strings.HasPrefix(a.topic, prefix) {
			notes[a.topic[len(prefix):]] = a.payload
		}
	}
	maps.DeleteFunc(notes, func(_ string, content []byte) bool { return len(content) == 0 })
	return notes
}

func (l *brokerLink) readRetained(prefix string) (map[string][]byte, error) {
	came, err := l.ask(l.subscribing(packets.SubOptions{Topic: prefix + "+"}))
	return latestOf(came, prefix), errors.Join(err, l.write(l.unsubscribing([]string{prefix + "+"})...))
}

// readRecordsAtBroker brings r.atBroker up to date.
func (r *run) readRecordsAtBroker(ctx context.Context, site, session string) error {
	if r.shelf.root == "" {
		if err := r.findShelf(ctx, site, session); err != nil {
			return err
		}
	}
	if !r.shelf.retains {
		return nil
	}
	return r.visit(ctx, session, func(l *brokerLink) error {
		notes, err := l.readRetained(r.shelf.root)
		if err != nil {
			return err
		}
		r.atBroker = nil
		for _, name := range slices.Sorted(maps.Keys(notes)) {
			if found, ok := parseRecord(notes[name]); ok {
				r.atBroker = append(r.atBroker, found)
			}
		}
		return nil
	})
}

// readHandover is for when the queue has been taken from any other bridge, which can then add nothing.
func (r *run) readHandover(ctx context.Context, queue string) (notes map[string][]byte, err error) {
	if r.shelf.retains {
		err = r.visit(ctx, queue, func(l *brokerLink) (err error) {
			notes, err = l.readRetained(r.shelf.handoverTopic(queue))
			return err
		})
	} else if r.shelf.root != "" {
		notes, _, err = r.readQueuedNotes(ctx, queue)
	}
	return notes, err
}

// readQueuedNotes is for a broker that retains nothing. It lets go of those at the start that later ones have replaced, and counts the rest.
func (r *run) readQueuedNotes(ctx context.Context, queue string) (notes map[string][]byte, left int, err error) {
	l, err := r.connect(ctx, queue+notesClient)
	if err != nil {
		return nil, 0, err
	}
	defer l.hangUp(false)
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	prefix := r.shelf.handoverTopic(queue)
	var came []any
	next := []io.WriterTo{l.subscribing(packets.SubOptions{Topic: prefix + "+", QoS: 1})}
	for latest := map[string]any{}; len(next) > 0; {
		more, err := l.ask(next...)
		if err != nil {
			return nil, 0, err
		}
		for _, packet := range more {
			if a, ok := packet.(*arrival); ok {
				came, latest[a.topic] = append(came, a), a
			}
		}
		for next = nil; len(came) > 0; came = came[1:] {
			first := came[0].(*arrival)
			if latest[first.topic] == first && len(first.payload) > 0 {
				break
			}
			next = append(next, &packets.Puback{PacketID: first.packetID, Properties: new(packets.Properties)})
		}
	}
	return latestOf(came, prefix), len(came), nil
}
