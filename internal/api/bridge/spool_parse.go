package bridge

import (
	"bytes"
	"encoding/json"
	"slices"
)

// stretch is a part of a file, from one offset up to another.
type stretch [2]int

// tornStretches finds what is left of writes that a power cut has torn: in each, all from its first gap on. A gap that
// another write follows is damage instead, since a write begins only once the last is durable.
func tornStretches(name string, data []byte) (torn []stretch) {
	gap := -1
	for place, content := range Records(name, data) {
		if content == nil && gap < 0 {
			gap = place.offset
		} else if content != nil && content[0] == writeRecord && json.Unmarshal(content[1:], &torn) == nil {
			gap = -1
		}
	}
	if gap >= 0 {
		torn = append(torn, stretch{gap, len(data)})
	}
	return torn
}

// parse returns the file's unsettled messages, and counts the bytes that are no records.
func (s *spool) parse(data []byte) (found []*Message, unreadable int) {
	s.tornBefore = tornStretches(s.Name, data)
	byID := map[uint64]*Message{}
	for place, content := range Records(s.Name, data) {
		if content == nil {
			unreadable += place.size
			continue
		}
		// Nothing was done on the strength of a torn write. Only the messages that nobody else keeps are taken from it.
		torn := slices.ContainsFunc(s.tornBefore, func(t stretch) bool { return t[0] <= place.offset && place.offset < t[1] })
		head, body, _ := bytes.Cut(content[1:], []byte("\n"))
		switch m := (&Message{spool: s, place: place, Body: body, size: len(body)}); {
		case content[0] == writeRecord:
		case content[0] == factsRecord:
			_ = json.Unmarshal(head, &s.facts) // a later format is known by its number, whatever else it has
		case json.Unmarshal(head, m) != nil || m.Offer.Lane >= LaneCount:
			unreadable += place.size
		case content[0] == messageRecord && (!torn || !m.IsAtBroker()):
			if found, byID[m.ID] = append(found, m), m; torn {
				m.Offer = Offer{}
			}
		case content[0] == progressRecord && !torn && byID[m.ID] != nil:
			byID[m.ID].progress = m.progress
		}
	}
	convertMarks(found)
	for i := 0; i < len(found) && s.onFound != nil; i++ {
		s.onFound(found[i])
	}
	found = slices.DeleteFunc(found, (*Message).settled)
	s.Size, s.unsettled, s.damaged = int64(len(data)), len(found), unreadable > 0
	return found, unreadable
}
