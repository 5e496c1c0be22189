package bridge

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"
)

// A handover is kept as retained messages: a summary in JSON, and a page for each run of packet ids. A page is a row of entries,
// each a storedEntry and then its publisher's name.

const (
	summaryName, trialName = "summary", "trial"
	// handoverPatience is how long offers wait for a broker that does not answer.
	handoverPatience = time.Second
	// largestPage has room for publishers' names as this bridge makes them.
	largestPage = pageSize * 96
)

type storedEntry struct {
	PacketID                         uint16
	Hash, Link, Counter, Turn, After uint64
	Lane                             laneKind
	Ahead, Accepted, Confirming      bool
	NameSize                         uint8
}

var publisherName = regexp.MustCompile(`^[[:graph:]]+$`)

func handoverTopic(site, session string) string {
	return fmt.Sprintf("%s%s/offers-%016x/", notesTopic, site, xxhash.Sum64String(session))
}

func encodePage(entries map[uint16]entry) (page []byte) {
	for id, e := range entries {
		o := e.offer
		stored := storedEntry{id, e.hash, e.link, o.Counter, o.Turn, o.After, o.Lane, o.Ahead, e.accepted, e.confirming, uint8(len(o.Publisher))}
		page, _ = binary.Append(page, binary.BigEndian, &stored) // its size is fixed
		page = append(page, o.Publisher[:stored.NameSize]...)
	}
	return page
}

// decodePage stops at what no bridge would have written, since any client of the broker may publish there.
func decodePage(page []byte, into map[uint16]entry) {
	for len(page) > 0 {
		var s storedEntry
		size, err := binary.Decode(page, binary.BigEndian, &s)
		end := size + int(s.NameSize)
		if err != nil || end > len(page) || s.Lane >= laneCount || s.Counter > 0 && !publisherName.Match(page[size:end]) {
			return
		}
		o := offer{Lane: s.Lane, Publisher: string(page[size:end]), Counter: s.Counter, Turn: s.Turn, After: s.After, Ahead: s.Ahead}
		into[s.PacketID], page = entry{s.Hash, s.Link, o, s.Accepted, s.Confirming}, page[end:]
	}
}

// readLegacies gives each session's by its name, or nil if the broker cannot be asked. It also tries whether the broker takes a page,
// since that may have a limit which it tells only by hanging up.
func (t *turn) readLegacies(ctx context.Context) (_ map[string]legacy, takesPages bool) {
	ask, hangUp := t.visitBroker(ctx)
	defer hangUp()
	found := map[string]legacy{}
	for i, s := range t.sessions { // one at a time, since a broker limits what it queues
		topic, l := handoverTopic(t.site, s.session), legacy{entries: map[uint16]entry{}}
		kept := ask(&packets.Subscribe{PacketID: uint16(i + 1), Properties: new(packets.Properties), Subscriptions: []packets.SubOptions{{Topic: topic + "+"}}})
		if kept == nil {
			return nil, false
		}
		for name, content := range kept {
			if name == topic+summaryName {
				_ = json.Unmarshal(content, &l.summary) // then its deliveries may come twice
			} else if strings.HasPrefix(name, topic) && name != topic+trialName {
				decodePage(content, l.entries)
			}
		}
		found[s.session] = l
	}
	trial := handoverTopic(t.site, t.notes.Session) + trialName
	return found, len(ask(&packets.Publish{Topic: trial, Payload: make([]byte, largestPage), Properties: new(packets.Properties)})[trial]) == largestPage
}

// beginHandovers is for when the sessions have been taken from any other bridge, which can then add nothing.
func (t *turn) beginHandovers(ctx context.Context, all []*connection) {
	var found map[string]legacy
	var takesPages bool
	if t.brokerKeepsNotes.Load() {
		found, takesPages = t.readLegacies(ctx)
	}
	for _, c := range all {
		var by uint64
		if t.brokerKeepsNotes.Load() { // a broker may hang up on what it forbids
			by = xxhash.Sum64String(t.holder)
		}
		c.handover = c.beginHandover(found[c.deliveries.session], by, takesPages, c.SessionPresent)
		_ = c.write(c.tell(c.news(c.handover, 0))...) // so that it has the salt before it has any subscription; the next write fails too
	}
	t.noteBrokerAsked()
}

// noteBrokerAsked follows each try to connect. Until then, a connection may have ended because a successor has its readings, so those wait.
func (t *turn) noteBrokerAsked() {
	for _, h := range t.ended {
		t.outbox.stall(h)
	}
	t.ended = nil
	t.hasAskedBroker.Store(true)
}

// keepTelling awaits no answer. The offers that it tells of are told again by the next round trip, which lets them go.
func (c *connection) keepTelling(ctx context.Context) {
	for gap := handoverPatience; pause(ctx, gap); gap = saveGap {
		n := c.news(c.handover, 0)
		if list := c.tell(n); len(list) > 0 && c.write(list...) != nil {
			return
		}
		c.outbox.retell(c.handover, n)
	}
}

// tell gives the packets that bring the broker's copy of the handover up to date.
func (c *connection) tell(n news) (list []io.WriterTo) {
	keep := func(name any, content []byte) {
		if topic := fmt.Sprint(handoverTopic(c.turn.site, c.deliveries.session), name); len(topic)+len(content) <= c.packetRoom() {
			list = append(list, &packets.Publish{Topic: topic, Retain: true, Payload: content, Properties: new(packets.Properties)})
		}
	}
	if !c.handover.written {
		return nil
	}
	for _, page := range slices.Sorted(maps.Keys(n.pages)) {
		content := encodePage(n.pages[page])
		if len(content) > largestPage {
			content = nil
		}
		keep(page, content)
	}
	if !c.handover.paged || len(n.summary.Reached) > pageSize { // or it might be too large
		n.summary.Reached = nil
	}
	if summary, _ := json.Marshal(n.summary); !bytes.Equal(summary, c.summary) { // these types always encode
		c.summary = summary
		keep(summaryName, summary)
	}
	return list
}
