package rollcall

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// A sheet of times says when its post saved each acknowledgement of an order, by the clock that stamps updates. It counts only
// beside the same term's sheet of who acknowledged. One that is full is followed by the next Part.
//
//	for each: the member's number | seconds since the one before, or since 1970
//
// Both are varints, and the seconds have a sign, since a clock may go back. longestTiming is the most that they take.
const longestTiming = 3 + binary.MaxVarintLen64

// timings yields each member with its time in Unix seconds.
func (s *sheet) timings(yield func(site.ID, int64) bool) {
	at := int64(0)
	for in := bytes.NewReader(s.times); in.Len() > 0; {
		id, badID := binary.ReadUvarint(in)
		since, badTime := binary.ReadVarint(in)
		if at += since; badID != nil || badTime != nil || !yield(site.ID(id), at) {
			return
		}
	}
}

// wasListed reports that an earlier post has had that acknowledgement. A new post hears of thousands again, and has no time to add.
func (r *recorder) wasListed(on *sheet, member site.ID) bool {
	return slices.ContainsFunc(r.shelf.byOrder[on.Order], func(s *shelved) bool {
		return s.Kind == whoAcknowledged && s.Part == on.Part && s.members.Bit(int(member%sheetMembers)) == 1 && r.isHonest(s.Term)
	})
}

// timesOf returns the sheets of times that change when those acknowledgements get the present one, which is rounded up.
func (r *recorder) timesOf(untimed map[ledger.Name][]site.Member) (changed []sheet) {
	for _, order := range slices.SortedFunc(maps.Keys(untimed), func(a, b ledger.Name) int { return bytes.Compare(a[:], b[:]) }) {
		if now := r.Stream.TimeOfDay(); !now.IsZero() {
			changed = append(changed, r.lastTimes(order).with(untimed[order], now.Add(time.Second-1).Unix())...)
		}
	}
	return changed
}

func (r *recorder) lastTimes(order ledger.Name) sheet {
	last := sheet{sheetHeading: sheetHeading{sheetID: sheetID{order, r.Stream.TermID(), 0, whenAcknowledged}}, members: new(big.Int)}
	for _, held := range r.shelf.byOrder[order] {
		if held.Kind == last.Kind && held.Term == last.Term && held.Part >= last.Part {
			last = held.sheet
		}
	}
	return last
}

// with leaves out those that find the last Part full, which is after some 20,000.
func (s sheet) with(members []site.Member, at int64) (changed []sheet) {
	before, isChanged := int64(0), false
	for _, then := range s.timings {
		before = then
	}
	for _, m := range members {
		if len(s.times)+longestTiming > sheetMembers/8 {
			if s.Part == math.MaxUint8 {
				break
			} else if isChanged {
				changed = append(changed, s)
			}
			s.Part, s.Keys, s.times, before = s.Part+1, 0, nil, 0
		}
		s.times = binary.AppendVarint(binary.AppendUvarint(slices.Clip(s.times), uint64(m.ID)), at-before)
		s.Keys, before, isChanged = s.Keys+keySum(&m), at, true
	}
	if isChanged {
		changed = append(changed, s)
	}
	return changed
}
