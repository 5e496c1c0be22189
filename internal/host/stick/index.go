package stick

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

const (
	indexName = "times" // a post's log has an "index" of its own
	// An entry covers indexedPackets, and gives their times by the slot.
	indexedPackets = 1024
	slotSeconds    = 600
)

// index says which times each part of an export's history has. Times are in no order, and one tablet with a wrong clock would
// stretch every part's range over the whole incident, so each part has a list. It is unsigned, and can always be made again.
type index struct {
	// Term is the history that was indexed.
	Term packet.Term
	// Entries are by their first packets. There is none for a part with a packet that could not be read, or an update with no time.
	Entries map[uint64]entry
	// HasFirstCopies is false if an earlier release saved it, since that leaves them out of every entry.
	HasFirstCopies bool
}

// entry is of the updates that end in some packets.
type entry struct {
	// First and Last are their numbers, or zero if there are none.
	First, Last uint64
	Urgent      bool `json:",omitzero"`
	// Slots has the start of each in which any was sent or received, in Unix seconds.
	Slots []int64
	// FirstCopies lists the packets that have any ledger.FirstCopy.
	FirstCopies []uint64 `json:",omitempty"`
}

// meets takes a zero time for no bound.
func (e entry) meets(since, until time.Time) bool {
	return slices.ContainsFunc(e.Slots, func(start int64) bool {
		return (since.IsZero() || since.Unix() < start+slotSeconds) && (until.IsZero() || start <= until.Unix())
	})
}

// openIndex leaves out whatever is of a branch that the view has left. One that cannot be read is empty.
func openIndex(folder vfs.FS, disk store.Runner, view ledger.View) (*store.Value, index, error) {
	var saved index
	value, data, err := store.OpenValue(folder, disk, indexName)
	if json.Unmarshal(data, &saved) != nil || saved.Entries == nil {
		return value, index{view.Term(), map[uint64]entry{}, true}, err
	}
	shared := view.Shares(saved.Term)
	if !saved.HasFirstCopies {
		shared = min(shared, view.FirstSplit()) // there are none before that
	}
	maps.DeleteFunc(saved.Entries, func(start uint64, _ entry) bool { return start+indexedPackets > shared })
	return value, index{view.Term(), saved.Entries, true}, err
}

// renewIndex adds the entries that an export's index lacks, and saves those even if it is interrupted.
func renewIndex(ctx context.Context, folder vfs.FS, disk *jobs, view ledger.View, progress Progress) error {
	value, renewed, err := openIndex(folder, disk, view)
	if value == nil {
		return err
	}
	for start := uint64(0); start+indexedPackets <= view.Accepted && ctx.Err() == nil; start += indexedPackets {
		if _, isIndexed := renewed.Entries[start]; isIndexed {
			continue
		} else if one, isWhole := entryAt(view, start); isWhole {
			renewed.Entries[start] = one
		}
		progress(start+indexedPackets, view.Accepted)
	}
	return errors.Join(saveJSON(value, disk, renewed), context.Cause(ctx))
}

func entryAt(view ledger.View, start uint64) (e entry, isWhole bool) {
	slots, hasGap := map[int64]bool{}, false
	note := func(at time.Time) { slots[at.Truncate(slotSeconds*time.Second).Unix()] = true }
	isWhole = view.PassOver(start, start+indexedPackets, ledger.Skim{
		MayWant: func(received time.Time, urgent bool, label *packet.Label) bool {
			if note(received); label != nil && !label.Sent.IsZero() {
				note(label.Sent)
			}
			e.Urgent = e.Urgent || urgent
			return received.IsZero()
		},
		Passed: func(first, last uint64) {
			if e.Last == 0 {
				e.First = first
			}
			e.Last, hasGap = last, hasGap || e.Last > 0 && first != e.Last+1
		},
	})
	for found := range view.FirstCopies(start, start+indexedPackets) {
		e.FirstCopies = append(e.FirstCopies, found.Packet)
	}
	e.Slots, e.FirstCopies = slices.Sorted(maps.Keys(slots)), slices.Compact(e.FirstCopies)
	return e, isWhole && !hasGap
}

// firstCopies has each report's earliest. The index only says where to look.
func (x index) firstCopies(view ledger.View) map[ledger.PublisherID]ledger.FirstCopy {
	copies := map[ledger.PublisherID]ledger.FirstCopy{}
	look := func(from, to uint64) {
		for found := range view.FirstCopies(from, to) {
			if known, has := copies[found.Report]; !has || found.Time.Before(known.Time) {
				copies[found.Report] = found
			}
		}
	}
	for start := uint64(0); start < view.Accepted; start += indexedPackets {
		one, isIndexed := x.Entries[start]
		if !isIndexed {
			look(start, start+indexedPackets)
		}
		for _, n := range one.FirstCopies {
			look(n, n+1)
		}
	}
	return copies
}
