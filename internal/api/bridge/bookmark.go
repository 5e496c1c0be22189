package bridge

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"

	"tidecast"
)

// bookmark goes to the broker ahead of each run of acknowledgements, beside the session's notes. It tells whoever takes
// the session over that no acknowledged reading lies after a place in the stream. So an update after that which equals
// a reading that the broker sends again is that reading, and not an equal one before it.
type bookmark struct {
	After tidecast.Cursor `json:"after"`
	// Next is the packet id that follows those acknowledged. If the broker begins with another, the bookmark is out of date.
	Next uint16 `json:"next"`
	// By names the folder that left it. There the spools show what was published, and leave no doubt.
	By uint64 `json:"by"`
	// Except are the topics on which equal readings may have come at QoS 0, and so have not been acknowledged.
	Except []string `json:"except,omitzero"`
}

func bookmarkTopic(site, session string) string {
	return fmt.Sprintf("%s%s/bookmark-%016x", notesTopic, site, xxhash.Sum64String(session))
}

func (t *turn) signature() uint64 { return xxhash.Sum64String(t.holder) }

// bookmarkAfter is for the run that due has given. It is zero if no place is known to follow that.
func (d *deliveries) bookmarkAfter(count int) bookmark {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.outbox.mu.Lock()
	defer d.outbox.mu.Unlock()
	for _, m := range d.owed[:count] {
		d.lastAccepted = laterOf(d.lastAccepted, m.acceptedAt)
	}
	switch {
	case d.lastAccepted == tidecast.Cursor{} || d.reusesIDs:
		return bookmark{}
	case count < len(d.owed):
		return bookmark{After: d.lastAccepted, Next: d.owed[count].Delivery.PacketID}
	}
	return bookmark{After: d.lastAccepted, Next: d.owed[count-1].Delivery.PacketID%mqttWindow + 1}
}

func laterOf(a, b tidecast.Cursor) tidecast.Cursor {
	return slices.MaxFunc([]tidecast.Cursor{a, b}, tidecast.Cursor.Compare)
}

// leave gives the packet that saves a bookmark, or removes it while other sources may be publishing equal readings.
// It gives none for a broker that has not shown that it allows that, since it might hang up.
func (c *connection) leave(b bookmark) []io.WriterTo {
	t, packet := c.turn, &packets.Publish{Topic: bookmarkTopic(c.turn.site, c.deliveries.session), Retain: true, Properties: new(packets.Properties)}
	if !t.brokerKeepsNotes.Load() {
		return nil
	}
	c.outbox.mu.Lock()
	orphans := c.outbox.orphans
	b.After = laterOf(b.After, c.outbox.orphansAt)
	b.Except = slices.Sorted(maps.Keys(t.looseTopics)) // the two outboxes have one lock
	c.outbox.mu.Unlock()
	if b.Next != 0 && len(b.Except) <= maxTopics && orphans == 0 && t.hasAccepted.Load() && !t.hasNamesake.Load() && len(t.heldFormer()) == 0 {
		b.By = t.signature()
		packet.Payload, _ = json.Marshal(b) // these types always encode
	}
	return []io.WriterTo{packet}
}

// noteLoose reports a topic that is new to the bookmarks' exceptions. It is called under the loose outbox's lock.
func (r *mqttRun) noteLoose(topic string) (isNew bool) {
	if isNew = !r.looseTopics[topic] && len(r.looseTopics) <= maxTopics; isNew {
		r.looseTopics[topic] = true
	}
	return isNew
}

// expectLoose removes a bookmark that would not hold once a message at QoS 0 on this topic is published.
func (c *connection) expectLoose(topic string) {
	c.outbox.mu.Lock()
	isNew := c.turn.noteLoose(topic)
	c.outbox.mu.Unlock()
	if isNew {
		_ = c.write(c.leave(bookmark{})...) // the next read fails too
	}
}

// publishedAfter returns those of the inherited messages that are among a bookmark's later updates, by the hashes of those.
func (o *outbox) publishedAfter(inherited []*message, later map[uint64]int, except []string) (published []*message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range inherited {
		if hash := xxhash.Sum64(m.Body); later[hash] > 0 && !slices.Contains(except, m.Subject) {
			later[hash]--
			published = append(published, m)
		}
	}
	return published
}
