package rollcall

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// The shelf's file is a row of slots. A sheet's new version never goes over the last that is saved, so a torn write loses nothing.
//
//	CRC-32 of the rest (4) | serial (8) | length (2) | sheet | zeros
const (
	// ShelfName is that file.
	ShelfName          = "rolls"
	slotSize, slotHead = 512, 4 + 8 + 2
	// mostOrders is for how many the shelf has acknowledgements. mostSlots only spares memory where the file's size is nonsense.
	mostOrders, mostSlots = 1 << 14, 1 << 20
	// readSlots are read at a time, so that a bad place on the disk hides only a few.
	readSlots = 64
)

// shelfRoom keeps each kind from pushing out another. It counts places, as sharesPlaceWith has them.
var shelfRoom = [sheetKinds]int{whoAcknowledged: mostOrders, whoReceived: mostRolls, ownWord: 2 * mostRolls, whenAcknowledged: 2 * mostOrders}

// sharesPlaceWith is true of the sheets that make up one list. They stay or go together, however large the roster and however many the posts.
func (s *sheet) sharesPlaceWith(other *sheet) bool {
	return s.Order == other.Order && s.Kind == other.Kind && (s.Kind == whoAcknowledged || s.Kind == whoReceived)
}

// shelf has the sheets that this node has signed, or has been given as a post or a neighbour.
type shelf struct {
	*Config
	sheets  []*shelved // the oldest first
	byOrder map[ledger.Name][]*shelved
	counts  [sheetKinds]int
	serial  uint64
	slots   int64
	free    []int64
	// Until the file is measured, any slot may hold a sheet. After that, those that are unread may.
	isMeasured      bool
	unread          []slotRange
	readAt, readGap time.Duration
}

type slotRange struct{ from, to int64 }

type shelved struct {
	sheet
	slot int64 // of its last saved version, or noSlot
	// handedIn is the epoch whose post has it, and triedAt when it was last sent.
	handedIn uint64
	triedAt  time.Duration
	// giver has a bit for the link on which a word came, while that lasts. So long, its member answers for itself.
	giver uint32
}

const noSlot = -1

// open takes in whatever can be read now. The shelf does without the rest meanwhile, since other disks may have it too.
func (s *shelf) open() error {
	if s.byOrder == nil {
		s.byOrder = map[ledger.Name][]*shelved{}
	}
	file, err := vfs.OpenToRead(s.FS, ShelfName)
	if errors.Is(err, fs.ErrNotExist) {
		s.isMeasured, s.unread = true, nil
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	if !s.isMeasured {
		size, err := file.Size()
		if err != nil {
			return err
		}
		s.isMeasured, s.slots = true, min(size/slotSize, mostSlots)
		for first := int64(0); first < s.slots; first += readSlots {
			s.unread = append(s.unread, slotRange{first, min(first+readSlots, s.slots)})
		}
	}
	s.readUnread(file)
	return nil
}

func (s *shelf) readUnread(file vfs.File) {
	type saved struct {
		sheet
		serial uint64
		slot   int64
	}
	var found []saved
	var left []slotRange
	for _, r := range s.unread {
		data := make([]byte, (r.to-r.from)*slotSize)
		n, err := file.ReadAt(data, r.from*slotSize)
		for slot := range slices.Chunk(data[:n-n%slotSize], slotSize) {
			if one, serial, sound := readSlot(slot); sound {
				found = append(found, saved{one, serial, r.from})
			} else {
				s.release(r.from)
			}
			r.from++
		}
		if r.from < r.to && !errors.Is(err, io.EOF) {
			left = append(left, r)
		}
	}
	s.unread = left
	slices.SortStableFunc(found, func(a, b saved) int { return cmp.Compare(a.serial, b.serial) })
	for _, one := range found {
		if held := s.enter(one.sheet); held.slot == noSlot || bytes.Equal(held.raw, one.raw) {
			held.slot, one.slot = one.slot, held.slot
		}
		s.release(one.slot)
		s.serial = max(s.serial, one.serial)
	}
}

func (s *shelf) deadline() time.Duration {
	if s.isMeasured && len(s.unread) == 0 {
		return control.Never
	}
	return s.readAt
}

// wake reports whether it tried to read more of the file.
func (s *shelf) wake(now time.Duration) (reread bool) {
	if reread = now >= s.deadline(); reread {
		s.readGap = min(s.readGap+readGapStep, mostReadGap)
		s.readAt, _ = now+s.readGap, s.open() // deadline says how it went
	}
	return reread
}

func readSlot(slot []byte) (_ sheet, serial uint64, sound bool) {
	end := slotHead + int(binary.BigEndian.Uint16(slot[slotHead-2:]))
	if end > slotSize || binary.BigEndian.Uint32(slot) != crc32.ChecksumIEEE(slot[4:]) {
		return sheet{}, 0, false
	}
	one, sound := readSheet(slot[slotHead:end])
	return one, binary.BigEndian.Uint64(slot[4:]), sound
}

func fillSlot(one sheet, serial uint64) []byte {
	slot := make([]byte, slotSize)
	binary.BigEndian.PutUint64(slot[4:], serial)
	binary.BigEndian.PutUint16(slot[slotHead-2:], uint16(copy(slot[slotHead:], one.raw)))
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
	return slot
}

func (s *shelf) find(id sheetID) *shelved {
	return s.versionOf(&sheet{sheetHeading: sheetHeading{sheetID: id}})
}

func (s *shelf) versionOf(one *sheet) *shelved {
	for _, held := range s.byOrder[one.Order] {
		if held.isVersionOf(one) {
			return held
		}
	}
	return nil
}

// nameAt is zero unless an honest post has called an order at that place.
func (s *shelf) nameAt(place packet.Origin) ledger.Name {
	for _, held := range s.sheets {
		if held.Place == place && place.Seq > 0 && held.Kind != ownWord && s.isHonest(held.Term) {
			return held.Order
		}
	}
	return ledger.Name{}
}

// enter returns the sheet's latest version.
func (s *shelf) enter(one sheet) *shelved {
	held := s.versionOf(&one)
	if held == nil {
		switch {
		case slices.ContainsFunc(s.byOrder[one.Order], func(other *shelved) bool { return other.sharesPlaceWith(&one) }):
		case s.isFull(one.Kind):
			s.makeRoom(one)
		default:
			s.counts[one.Kind]++
		}
		held = &shelved{sheet: one, slot: noSlot}
		s.sheets, s.byOrder[one.Order] = append(s.sheets, held), append(s.byOrder[one.Order], held)
	} else if one.outdates(&held.sheet) {
		held.sheet, held.handedIn = one, 0
	}
	return held
}

func (s *shelf) isFull(kind sheetKind) bool { return s.counts[kind] == shelfRoom[kind] }

// makeRoom frees a place of that kind.
func (s *shelf) makeRoom(one sheet) {
	first := s.leastNeeded(one)
	goes := func(old *shelved) bool { return old == first || old.sharesPlaceWith(&first.sheet) }
	for _, old := range s.byOrder[first.Order] {
		if goes(old) {
			s.release(old.slot)
		}
	}
	s.sheets = slices.DeleteFunc(s.sheets, goes)
	if s.byOrder[first.Order] = slices.DeleteFunc(s.byOrder[first.Order], goes); len(s.byOrder[first.Order]) == 0 {
		delete(s.byOrder, first.Order)
	}
}

// leastNeeded is the oldest sheet of one's kind. It prefers a word that a post has saved, and then one of the same members, if those alone
// have more than their share of the room. So a tablet that makes up orders soon pushes out only its own.
func (s *shelf) leastNeeded(one sheet) *shelved {
	const shares = 32
	var oldest, oldestAlike *shelved
	alike := 0
	for _, old := range s.sheets {
		if old.Kind != one.Kind {
			continue
		} else if old.Kind == ownWord && !old.Term.IsZero() {
			return old
		}
		isAnothers := func(other *shelved) bool { return other.sharesPlaceWith(&old.sheet) && other.Keys != one.Keys }
		if oldest = cmp.Or(oldest, old); old.Keys == one.Keys && !slices.ContainsFunc(s.byOrder[old.Order], isAnothers) {
			if oldestAlike, alike = cmp.Or(oldestAlike, old), alike+1; one.Kind == ownWord || alike > shelfRoom[one.Kind]/shares {
				return oldestAlike
			}
		}
	}
	return oldest
}

func (s *shelf) release(slot int64) {
	if slot != noSlot {
		s.free = append(s.free, slot)
	}
}

func (s *shelf) takeSlot() (slot int64) {
	if len(s.free) == 0 {
		s.slots++
		return s.slots - 1
	}
	at := slices.Index(s.free, slices.Min(s.free)) // the others may lie beyond the end of a full disk
	slot = s.free[at]
	s.free = slices.Delete(s.free, at, at+1)
	return slot
}

// put has the sheets count at once. done hears whether they are synced.
func (s *shelf) put(sheets []sheet, done store.Done) {
	if !s.isMeasured {
		if err := s.open(); err != nil {
			for _, one := range sheets {
				s.enter(one)
			}
			s.Disk.Run(func() error { return err }, done)
			return
		}
	}
	held, slots, data := make([]*shelved, len(sheets)), make([]int64, len(sheets)), make([][]byte, len(sheets))
	for i, one := range sheets {
		s.serial++
		held[i] = s.enter(one)
		slots[i], data[i] = s.takeSlot(), fillSlot(held[i].sheet, s.serial)
	}
	s.Disk.Run(func() error {
		file, err := s.FS.Open(ShelfName, true)
		if err != nil {
			return err
		}
		size, err := file.Size()
		if err == nil && size == 0 {
			err = s.FS.SyncDir()
		}
		for i := 0; i < len(data) && err == nil; i++ {
			_, err = file.WriteAt(data[i], slots[i]*slotSize)
		}
		return errors.Join(err, file.Sync(), file.Close())
	}, func(now time.Duration, err error) {
		for i, one := range held {
			if err == nil && s.versionOf(&one.sheet) == one {
				one.slot, slots[i] = slots[i], one.slot
			}
			s.release(slots[i])
		}
		done(now, err)
	})
}
