package livemap

import (
	"cmp"
	"slices"
	"strings"

	"tidecast/internal/api/geojson"
)

const (
	mostFeatures = 50_000
	mostBytes    = 64 << 20
	// entryBytes is what an entry takes beside its key and feature.
	entryBytes = 100
	// namelessKey begins the key of a feature that has no id.
	namelessKey = "update "
)

// room counts what an atlas holds.
type room struct {
	bytes, removedBytes, namelessBytes int
	drawn, nameless, reports           int
	// reportBytes are apart from the others, so that no crew can keep out the post's features.
	reportBytes int
	// Removals have room of their own, so that what has come and gone never keeps out what is new.
	mostDrawn, mostRemovedBytes int
}

func newRoom() room { return room{mostDrawn: mostFeatures, mostRemovedBytes: mostBytes / 2} }

func (r *room) count(key string, e entry, sign int) {
	bytes := sign * (len(key) + len(e.Subject) + len(e.Feature) + entryBytes)
	if e.Report != nil {
		if r.reportBytes += bytes + sign*len(e.Report.Text); !isCrewsSubject(key) {
			r.reports += sign
		}
		return
	}
	if r.bytes += bytes; e.Removed {
		r.removedBytes += bytes
		return
	}
	if r.drawn += sign; strings.HasPrefix(key, namelessKey) {
		r.nameless, r.namelessBytes = r.nameless+sign, r.namelessBytes+bytes
	}
}

// hasRoom turns away features without an id first, since a feed of them never stops growing, and
// changes to those on the map last, with what is urgent.
func (r *room) hasRoom(f geojson.Feature, isNeeded bool) bool {
	bytes := r.bytes - r.removedBytes + len(f.JSON)
	switch {
	case isNeeded:
		return bytes <= 2*mostBytes
	case f.Key == "" && (r.nameless >= r.mostDrawn/2 || r.namelessBytes+len(f.JSON) > mostBytes/2):
		return false
	}
	return r.drawn < r.mostDrawn && bytes <= mostBytes
}

// forgetRemovals drops the oldest quarter of them once they are too many. A removal is needed for as long as
// an earlier update is unread, so in that case it is read again afterwards.
func (a *atlas) forgetRemovals() {
	if a.removedBytes <= a.mostRemovedBytes {
		return
	}
	type removal struct {
		key string
		seq uint64
	}
	var removals []removal
	for key, e := range a.state.Features {
		if e.Removed && e.Report == nil {
			removals = append(removals, removal{key, max(e.Seq, cmp.Or(e.Doubt, new(doubt)).Seq)})
		}
	}
	slices.SortFunc(removals, func(a, b removal) int { return cmp.Compare(a.seq, b.seq) })
	var last uint64
	for _, r := range removals {
		if a.removedBytes > a.mostRemovedBytes*3/4 {
			a.state.Forgotten.Add(a.state.Features[r.key].mark)
			a.forget(r.key)
			last = r.seq
		}
	}
	a.state.ReadInOrder(last)
	a.forgottenAt = a.revision
}

// readLeftOut has the stream read again once there is room for all that was left out, or for a quarter of the map.
func (a *atlas) readLeftOut() {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.state
	full := cmp.Or(s.FullAt, a.mostDrawn) // earlier releases did not say
	if s.LeftOut > 0 && s.Unread().IsEmpty() && a.drawn <= full-int(min(s.LeftOut, uint64(full+3)/4)) {
		orders := s.Orders
		a.readAgain(s.Cursor)
		a.state.Orders = orders
	}
}
