package mqtt

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"sync"

	"tidecast"
	"tidecast/internal/api/bridge"
)

// This file converts all that the third and fourth releases have left in a folder or at a broker.

// mostOldFilters bounds the search among a session's filters for those that it was named or tagged after.
const mostOldFilters = 14

// leftover is for a session of the fourth release, which began a new one with each change of topics.
type leftover struct {
	// abandoned says that it has done so since, and unused that this one was never subscribed.
	abandoned, unused bool
	// emptied are the filters on which nothing waits here.
	emptied []string
}

func (r *record) mayHoldAnyOf(t topics) bool {
	return overlaps(uncovered(r.Topics.all(), r.emptied), uncovered(t.all(), r.emptied))
}

func convertRecord(content []byte) (record, bool) {
	var old struct {
		record
		Ceded, Emptied, Filters []string
		Asked, Subscribed       *topics
		Listed                  []string `json:"topics"`
	}
	err := json.Unmarshal(content, &old)
	r := old.record
	r.Topics, r.Before = *cmp.Or(old.Asked, &topics{Ordinary: old.Listed}), nil
	r.leftover = leftover{len(old.Ceded) > 0, old.Asked != nil && old.Subscribed == nil, old.Emptied}
	if old.Subscribed != nil && !old.Subscribed.equal(r.Topics) {
		r.Before = []stage{{r.Session, *old.Subscribed}}
	}
	r.remember(bare(old.Filters))
	return r, err == nil
}

func bare(filters []string) (list []subscription) {
	for _, filter := range filters {
		list = append(list, subscription{Filter: filter})
	}
	return list
}

func convertSummary(content []byte) summary {
	var old struct {
		Place     uint64
		Confirmed bool
	}
	if json.Unmarshal(content, &old) != nil {
		return summary{}
	} else if old.Confirmed {
		old.Place++
	}
	return summary{Head: max(old.Place, 1)}
}

func convertPage(data []byte) (serial uint64, entries map[uint64]entry) {
	const pageSize, accepted, withOffer = 32, 1, 4
	take := func(into any) bool {
		size, err := binary.Decode(data, binary.BigEndian, into)
		data = data[size:]
		return err == nil
	}
	var number uint64
	var line struct {
		Index uint8
		Hash  uint64
		Flags uint8
	}
	var o struct {
		Link, Counter, Turn, After uint64
		Lane                       uint8
		Ahead                      bool
		NameSize                   uint8
	}
	entries = map[uint64]entry{}
	for more := take(&number); more && take(&line); {
		e := entry{check: uint32(line.Hash), accepted: line.Flags&accepted != 0}
		if line.Flags&withOffer != 0 {
			if !take(&o) || int(o.NameSize) > len(data) || o.Lane >= bridge.LaneCount || o.Counter == 0 || !publisherName.Match(data[:o.NameSize]) {
				break
			}
			e.offer = bridge.Offer{Lane: o.Lane, Publisher: string(data[:o.NameSize]), Counter: o.Counter, Turn: o.Turn, After: o.After, Ahead: o.Ahead}
			if data = data[o.NameSize:]; o.Ahead {
				e.offer.Mark = o.Link
			}
		}
		entries[number*pageSize+uint64(line.Index%pageSize)] = e
	}
	return 0, entries
}

// convertSpools takes the third release's spools of a session, and of any other at that site and broker that was named after its topics.
func (r *run) convertSpools(site string) {
	r.ConvertOld(func(name string, old *bridge.OldSpool) error {
		found := record{Place: r.place(site), Session: cmp.Or(r.Session, defaultSession(site, r.topics())), Named: r.Session != "", Holder: old.Holder}
		found.Topics, found.Past = topics{Ordinary: sortedSet(old.Filters)}, bare(old.Filters)
		for filters := range subsets(found.Topics.Ordinary) {
			if session := defaultSession(site, topics{Ordinary: filters}); groupOf(found.Place, session)+bridge.OldSuffix == name {
				found.Session, found.Named = session, false
			}
		}
		if found.group()+bridge.OldSuffix != name {
			return bridge.ErrOthersSpool
		}
		var kept, loose []*bridge.Message
		for _, m := range old.Messages {
			if m.Delivery == (bridge.Delivery{}) {
				loose = append(loose, m)
				continue
			}
			m.Delivery.Session, m.Delivery.QoS, m.Delivery.Lone = queueName(found.Session, old.Urgent[m]), 1, true
			kept = append(kept, m)
		}
		err := errors.Join(r.WriteConverted(found.group(), name, site, kept), r.WriteConverted(looseGroup, name, site, loose))
		if _, exists := find(r.recordsHere(site), found.Session); err == nil && !exists {
			err = saveRecord(r.Bridge, found)
		}
		return err
	}, "mqtt-")
	r.BarOld(groupOf(r.place(site), cmp.Or(r.Session, defaultSession(site, r.topics()))))
}

// sinceLone is asked of each update in turn. The third release noted no place in the stream, so an equal
// reading of any age could pass for one that it saved. For those, only a later post's updates count.
func sinceLone(saved []*bridge.Message) func(tidecast.Update) bool {
	lastArrival, ownTerm := saved[len(saved)-1].Arrived, uint32(0)
	return func(u tidecast.Update) bool {
		if !u.Time.After(lastArrival) {
			ownTerm = u.Cursor.Term.Count
		}
		return !saved[0].Delivery.Lone || u.Cursor.Term.Count > ownTerm && !u.Recovered
	}
}

// subsets yields the whole list first, and the others only if they are few enough.
func subsets(list []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		if !yield(list) || len(list) > mostOldFilters {
			return
		}
		for chosen := range 1 << len(list) {
			var some []string
			for i, item := range list {
				if chosen>>i&1 == 1 {
					some = append(some, item)
				}
			}
			if !yield(some) {
				return
			}
		}
	}
}

// oldTags gives meaning to the third release's subscription identifiers, each of which is a hash of all its urgent topics.
type oldTags struct {
	urgent, known []string
	once          sync.Once
	meanings      map[int][]string
}

func oldTag(urgent []string) int {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q", urgent))
	return int(binary.BigEndian.Uint32(hash[:])>>4 | 1)
}

func (t *oldTags) meaningOf(id int) (urgent []string, ok bool) {
	if id%2 == 0 {
		return nil, false
	}
	t.once.Do(func() {
		t.meanings = map[int][]string{oldTag(t.urgent): t.urgent}
		for some := range subsets(t.known) {
			t.meanings[oldTag(some)] = some
		}
	})
	urgent, ok = t.meanings[id]
	return urgent, ok
}
