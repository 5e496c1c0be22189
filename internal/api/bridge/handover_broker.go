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

// A handover is kept as retained messages: a summary in JSON, and a page for each run of deliveries. A page is its number and a row of entries,
// each a storedEntry, and perhaps a storedOffer and its publisher's name.

const (
	summaryName, trialName = "summary", "trial"
	// handoverPatience is how long offers wait for a broker that does not answer.
	handoverPatience = time.Second
	// pageNames are used in turn, since mosquitto keeps a little memory for each topic that has ever been retained. A bridge holds fewer deliveries.
	pageNames = 1 << 15
	// largestPage has room for publishers' names as this bridge makes them.
	largestPage = pageSize * 100
)

type storedEntry struct {
	Line  uint8 // in its page
	Hash  uint64
	Flags uint8
}

const (
	storedAccepted = 1 << iota
	storedConfirming
	storedWithOffer
)

type storedOffer struct {
	Link, Counter, Turn, After uint64
	Lane                       laneKind
	Ahead                      bool
	NameSize                   uint8
}

var publisherName = regexp.MustCompile(`^[[:graph:]]+$`)

func handoverTopic(site, session string) string {
	return fmt.Sprintf("%s%s/offers-%016x/", notesTopic, site, xxhash.Sum64String(session))
}

// encodePage leaves out the offers that are accepted, but for the last of each series.
func encodePage(entries map[uint64]entry) (page []byte) {
	reached := map[string]uint64{}
	for _, e := range entries {
		if e.accepted {
			reached[e.offer.Publisher] = max(reached[e.offer.Publisher], e.offer.Counter)
		}
	}
	for id, e := range entries {
		if page == nil {
			page = binary.BigEndian.AppendUint64(nil, id/pageSize)
		}
		o, stored := e.offer, storedEntry{Line: uint8(id % pageSize), Hash: e.hash}
		withOffer := o.Counter > 0 && (!e.accepted || o.Counter == reached[o.Publisher])
		for flag, isSet := range [...]bool{e.accepted, e.confirming, withOffer} {
			if isSet {
				stored.Flags |= 1 << flag
			}
		}
		if page, _ = binary.Append(page, binary.BigEndian, &stored); withOffer { // their sizes are fixed
			size := uint8(len(o.Publisher))
			page, _ = binary.Append(page, binary.BigEndian, &storedOffer{e.link, o.Counter, o.Turn, o.After, o.Lane, o.Ahead, size})
			page = append(page, o.Publisher[:size]...)
		}
	}
	return page
}

// decodePage stops at what no bridge would have written, since any client of the broker may publish there.
func decodePage(page []byte, into map[uint64]entry) {
	var number uint64
	size, _ := binary.Decode(page, binary.BigEndian, &number) // then no entry fits either
	for page = page[size:]; len(page) > 0; {
		var s storedEntry
		size, err := binary.Decode(page, binary.BigEndian, &s)
		if err != nil {
			return
		}
		e := entry{hash: s.Hash, accepted: s.Flags&storedAccepted != 0, confirming: s.Flags&storedConfirming != 0}
		if page = page[size:]; s.Flags&storedWithOffer != 0 {
			var o storedOffer
			size, err = binary.Decode(page, binary.BigEndian, &o)
			end := size + int(o.NameSize)
			if err != nil || end > len(page) || o.Lane >= laneCount || o.Counter == 0 || !publisherName.Match(page[size:end]) {
				return
			}
			e.link, e.offer = o.Link, offer{Lane: o.Lane, Publisher: string(page[size:end]), Counter: o.Counter, Turn: o.Turn, After: o.After, Ahead: o.Ahead}
			page = page[end:]
		}
		into[number*pageSize+uint64(s.Line%pageSize)] = e
	}
}

// readLegacies gives each session's by its name, or nil if the broker cannot be asked. It also tries whether the broker takes a page,
// since that may have a limit which it tells only by hanging up.
func (t *turn) readLegacies(ctx context.Context) (_ map[string]legacy, takesPages bool) {
	ask, hangUp := t.visitBroker(ctx)
	defer hangUp()
	found := map[string]legacy{}
	for i, s := range t.sessions { // one at a time, since a broker limits what it queues
		topic, l := handoverTopic(t.site, s.session), legacy{entries: map[uint64]entry{}}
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
		keep(page%pageNames, content)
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
