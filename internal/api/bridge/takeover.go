package bridge

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
)

// A broker wants its messages acknowledged in order, so one that has passed another may stay unacknowledged for long. If the
// post is then lost, its successor's bridge is sent that message again, and its payload cannot show that it is no new reading.
// So its update has a mark, which is a hash of its delivery and the one before.

const (
	// takeOverTime bounds each of the waits for the broker's repeats and for the stream.
	takeOverTime = 5 * time.Second
	// The end of the stream that is searched for marks has so many updates for each repeat, and leastLookedAt more.
	fewOthers, manyOthers, leastLookedAt = 4, 256, 1024
	markFormat                           = `,"ahead":"%016x"}`
	markSize                             = len(`,"ahead":""`) + 16
)

var (
	topicField  = regexp.MustCompile(`^\{"topic":"(?:[^"\\]|\\.)*"`)
	rawEnvelope = regexp.MustCompile(`^,"bytes":`)
	markField   = regexp.MustCompile(`^,"ahead":"[0-9a-f]{16}"\}$`)
)

func linkOf(before, name delivery) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%v %v %v %v %q", before.PacketID, before.Hash, name.PacketID, name.Hash, name.Session))
}

func withMark(envelope []byte, link uint64) []byte {
	end := len(envelope) - 1
	return fmt.Appendf(envelope[:end:end], markFormat, link)
}

func withoutMark(update []byte) []byte {
	if end := len(update) - 1 - markSize; end > 0 && markField.Match(update[end:]) {
		return append(update[:end:end], '}')
	}
	return update
}

// canBeMarked is false for an envelope that is not all JSON, or has no room.
func canBeMarked(envelope []byte) bool {
	return len(envelope)+markSize <= tidecast.MaxUpdate && !rawEnvelope.Match(envelope[len(topicField.Find(envelope)):])
}

// keepTakingOver deals with the messages that another bridge had been sent, whenever a session has some.
func (t *turn) keepTakingOver(ctx context.Context) {
	for pause(ctx, saveGap) {
		for _, s := range t.sessions {
			if s.inheritance() > 0 {
				t.takeOver(ctx, s.deliveries)
			}
		}
	}
}

func (t *turn) takeOver(ctx context.Context, d *deliveries) {
	for count, began := 0, time.Now(); count != d.inheritance() && time.Since(began) < takeOverTime; pause(ctx, lastCall) {
		count = d.inheritance()
	}
	s, err := t.surveyUntil(ctx, func(s survey) bool { return s.status.Accepting })
	if err != nil {
		return
	}
	mark, inherited := d.takeBookmark(), d.takeInheritance()
	later := map[uint64]int{}
	if mark.Next != 0 && mark.By != t.signature() {
		reading, cancel := context.WithTimeout(ctx, takeOverTime)
		readBack(reading, s.post, mark.After, s.delivered, func(u tidecast.Update) bool {
			if topicField.Match(u.Body) && (!u.Recovered || mark.After.Term.Count > 0 && u.Origin.Compare(mark.After) > 0) {
				later[xxhash.Sum64(withoutMark(u.Body))]++
			}
			return true
		})
		if cancel(); !t.isOnlyBroker(ctx, s) {
			clear(later)
		}
	}
	reading, cancel := context.WithTimeout(ctx, takeOverTime)
	defer cancel()
	var latest map[string]uint64
	for _, others := range []int{fewOthers, manyOthers} { // the longer search may not end in time
		found, count := map[string]uint64{}, min(others*len(inherited)+leastLookedAt, mqttWindow)
		_, whole := readBack(reading, s.post, tidecast.Cursor{Seq: s.delivered - min(s.delivered, uint64(count))}, s.delivered, func(u tidecast.Update) bool {
			if topic := topicField.Find(u.Body); topic != nil && !u.Recovered {
				found[string(topic)] = xxhash.Sum64(u.Body)
			}
			return true
		})
		if whole {
			latest = found
		}
	}
	t.outbox.dropUpTo(inherited, latest, t.outbox.publishedAfter(inherited, later, mark.Except)...)
}

// dropUpTo lets withheld messages go. It drops any that are known to be published, each that is its topic's latest update
// by its mark, and those of the topic before it.
func (o *outbox) dropUpTo(inherited []*message, latest map[string]uint64, published ...*message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := map[string][]*message{}
	for _, m := range inherited {
		if m.withheld = false; m.Accepted {
			continue
		}
		before[m.Subject] = append(before[m.Subject], m)
		topic := string(topicField.Find(m.Body))
		if hash, ok := latest[topic]; ok && m.Link != 0 && hash == xxhash.Sum64(withMark(m.Body, m.Link)) {
			published = append(published, before[m.Subject]...)
			delete(latest, topic)
		}
	}
	o.drop(published)
	wake(o.work)
}
