package bridge

import (
	"context"
	"fmt"
	"regexp"
	"slices"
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

// markOf is zero for an update that has none.
func markOf(update []byte) (link uint64) {
	if end := len(update) - 1 - markSize; end > 0 && markField.Match(update[end:]) {
		_, _ = fmt.Sscanf(string(update[end:]), markFormat, &link) // it has matched
	}
	return link
}

// canBeMarked is false for an envelope that is not all JSON, or has no room.
func canBeMarked(envelope []byte) bool {
	return len(envelope)+markSize <= tidecast.MaxUpdate && !rawEnvelope.Match(envelope[len(topicField.Find(envelope)):])
}

// keepTakingOver deals with the messages that another bridge had been sent, whenever a session has some. It takes all the
// sessions together, since a series of offers runs across them.
func (t *turn) keepTakingOver(ctx context.Context) {
	for left := []*Message(nil); Pause(ctx, SaveGap); {
		if len(left) > 0 || t.inheritance() > 0 {
			left = t.takeOver(ctx, left)
		}
	}
}

func (t *turn) inheritance() (count int) {
	for _, s := range t.sessions {
		count += s.inheritance()
	}
	return count
}

// takeInheritances adds to those that were left before. It leaves any that must wait for a delivery to come again: its own, or an earlier one of its series.
func takeInheritances(sessions []*deliveries, all []*Message) (inherited, left []*Message) {
	expected := map[string]uint64{}
	for _, d := range sessions {
		d.noteExpected(expected)
		all = append(all, d.takeInheritance()...)
	}
	sessions[0].outbox.mu.Lock()
	defer sessions[0].outbox.mu.Unlock()
	slices.SortFunc(all, ByArrival)
	for _, m := range all {
		offer := m.bequest.offer
		if first := expected[offer.Publisher]; (first > 0 && first < offer.Counter || m.bequest.unsure && !m.Disowned) && time.Since(m.bequest.at) < brokerSilence {
			left = append(left, m)
		} else {
			inherited = append(inherited, m)
		}
	}
	return inherited, left
}

// takeOver returns those that are still left.
func (t *turn) takeOver(ctx context.Context, left []*Message) []*Message {
	for count, began := -1, time.Now(); count != t.inheritance() && time.Since(began) < takeOverTime; Pause(ctx, (100 * time.Millisecond)) {
		count = t.inheritance()
	}
	s, err := t.surveyUntil(ctx, func(s Survey) bool { return s.Status.Accepting })
	if err != nil {
		return nil
	}
	var sessions []*deliveries
	for _, s := range t.sessions {
		sessions = append(sessions, s.deliveries)
	}
	inherited, left := takeInheritances(sessions, left)
	if len(inherited) == 0 {
		return left
	}
	reading, cancel := context.WithTimeout(ctx, takeOverTime)
	defer cancel()
	var latest map[string]uint64
	marks := map[uint64]bool{}
	for _, others := range []int{fewOthers, manyOthers} { // the longer search may not end in time
		found, count := map[string]uint64{}, min(others*len(inherited)+leastLookedAt, mqttWindow)
		_, whole := ReadBack(reading, s.Post, tidecast.Cursor{Seq: s.Delivered - min(s.Delivered, uint64(count))}, s.Delivered, func(u tidecast.Update) bool {
			if topic := topicField.Find(u.Body); topic != nil && !u.Recovered {
				found[string(topic)] = xxhash.Sum64(u.Body)
			}
			if mark := markOf(u.Body); mark != 0 {
				marks[mark] = true
			}
			return true
		})
		if whole {
			latest = found
		}
	}
	t.outbox.dropUpTo(inherited, latest, marks)
	return left
}

// dropUpTo lets withheld messages go. It drops any that another run has had accepted, each whose salted mark is in the stream
// or whose plain one is on its topic's latest update, and those of the topic before it. The rest keep the offers that they had.
func (o *Outbox) dropUpTo(inherited []*Message, latest map[string]uint64, marks map[uint64]bool) {
	if len(inherited) > 0 {
		_ = o.Save() // so that a write which is cut short can lose only their offers; it tells of a failure itself
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	var published []*Message
	before := map[string][]*Message{}
	for _, m := range inherited {
		if m.Withheld = false; m.Accepted {
			continue
		} else if m.bequest.accepted {
			published = append(published, m)
		}
		before[m.Subject] = append(before[m.Subject], m)
		topic := string(topicField.Find(m.Body))
		hash, ok := latest[topic]
		b := m.bequest
		isLatest := ok && b.plain != 0 && hash == xxhash.Sum64(withMark(m.Body, b.plain))
		if isLatest || slices.ContainsFunc(b.links, func(link uint64) bool { return marks[link] }) {
			published = append(published, before[m.Subject]...)
			delete(latest, topic)
			delete(before, m.Subject)
		}
	}
	o.Drop(published)
	o.resumeOffers(inherited)
	for _, m := range inherited {
		if m.bequest = nil; !m.settled() {
			o.Touch(m)
		}
	}
}
