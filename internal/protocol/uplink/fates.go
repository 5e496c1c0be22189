package uplink

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// A report's files tell its fate for as long as it has them. Before they go, it gets a slot in the file of fates, which is a ring:
//
//	CRC-32 of the record (4) | fateRecord | zeros
const (
	fatesName      = "run-fates"
	fateSlot       = 64
	mostRemembered = 2 * MaxWaiting
)

type fateRecord struct {
	Serial uint64 // from 1
	ID     ID
	Place  packet.Origin // zero unless it was accepted
	Sent   int64         // in milliseconds
	Bytes  uint32
	// Outdated says that a newer report on its subject took its place, before or after it was accepted.
	Urgent, Outdated bool
}

// fates has how the node's own reports have ended.
type fates struct {
	byID   map[ID]ending
	slots  map[uint64]ID // by serial
	serial uint64
	onEnd  func(Entry)
}

type ending struct {
	Entry
	serial   uint64 // zero while the report has its file
	outdated bool
}

// fateOf is the one answer about a report of the node's own. It is zero if that is not known.
func (c *custody) fateOf(id ID) Entry {
	if r := c.findOwn(id); r != nil {
		return r.Entry
	}
	for _, lost := range c.losses() {
		if lost.ID == id {
			return lost
		}
	}
	e := c.fates.byID[id]
	if e.Fate != Accepted || !c.Stream.Withholds(e.Cursor) {
		return e.Entry
	}
	switch e.Cursor = (ledger.Cursor{}); { // a thief's word counts for nothing
	case e.serial == 0:
		e.Fate = Queued // its file is about to be read
	case e.outdated:
		e.Fate = Replaced
	default:
		e.Fate = Lost
	}
	return e.Entry
}

func (c *custody) findOwn(id ID) *kept {
	return cmp.Or(c.find(name{lane{c.Identity.ID, true}, id}), c.find(name{lane{c.Identity.ID, false}, id}))
}

func (c *custody) end(r *kept, fate Fate, at ledger.Cursor, warning string) {
	c.remove(r)
	r.Fate, r.Cursor, r.Why, r.Warning = fate, at, "", warning
	if r.pieces == nil {
		c.fates.note(r.Entry)
		c.fates.onEnd(r.Entry)
	}
}

func (f *fates) note(e Entry) {
	known := f.byID[e.ID]
	known.Entry = e
	f.byID[e.ID] = known
}

func (f *fates) nextRecord(e Entry, outdated bool) fateRecord {
	f.serial++
	return fateRecord{f.serial, e.ID, packet.Origin{Term: e.Cursor.Term, Seq: e.Cursor.Seq}, e.Sent.UnixMilli(), uint32(e.Bytes), e.Urgent, outdated}
}

// recordFate may fail, and the fate is then not known after a restart.
func (c *custody) recordFate(e Entry, outdated bool) {
	record := c.fates.nextRecord(e, outdated)
	c.fates.enter(record)
	c.Disk.Run(func() error { return writeFates(c.FS, record) }, func(time.Duration, error) {})
}

// enter has a report that has ended be known for as long as its record is in the ring.
func (f *fates) enter(record fateRecord) {
	if before := record.Serial - mostRemembered; record.Serial > mostRemembered {
		if id := f.slots[before]; f.byID[id].serial == before {
			delete(f.byID, id)
		}
		delete(f.slots, before)
	}
	f.byID[record.ID] = ending{f.byID[record.ID].Entry, record.Serial, record.Outdated}
	f.slots[record.Serial], f.serial = record.ID, max(f.serial, record.Serial)
}

func writeFates(folder vfs.FS, records ...fateRecord) error {
	file, err := folder.Open(fatesName, true)
	if err != nil {
		return err
	}
	for _, r := range records {
		slot := make([]byte, fateSlot)
		copy(slot, encode(crc32.ChecksumIEEE(encode(r)), encode(r)))
		if _, err = file.WriteAt(slot, int64((r.Serial-1)%mostRemembered)*fateSlot); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}

// parseFates passes over slots that are spoilt, and lists the others with the oldest first.
func parseFates(ring []byte) (records []fateRecord) {
	for slot := range slices.Chunk(ring, fateSlot) {
		var read struct {
			Sum    uint32
			Record fateRecord
		}
		if _, sound := decode(slot, &read); sound && read.Sum == crc32.ChecksumIEEE(encode(read.Record)) {
			records = append(records, read.Record)
		}
	}
	slices.SortFunc(records, func(a, b fateRecord) int { return cmp.Compare(a.Serial, b.Serial) })
	return records
}

func (c *custody) readFates() error {
	file, err := vfs.OpenToRead(c.FS, fatesName)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	size, err := file.Size()
	if err != nil {
		return err
	}
	ring := make([]byte, min(size, mostRemembered*fateSlot))
	if n, err := file.ReadAt(ring, 0); n < len(ring) {
		return err
	}
	for _, r := range parseFates(ring) {
		if known, found := c.fates.byID[r.ID]; found && known.serial == 0 {
			continue // it has been sent again since
		}
		e := Entry{ID: r.ID, Fate: Replaced, Urgent: r.Urgent, Bytes: int(r.Bytes), Sent: time.UnixMilli(r.Sent)}
		if r.Place.Seq > 0 {
			e.Fate, e.Cursor = Accepted, ledger.Cursor{Site: c.Identity.Site, Term: r.Place.Term, Seq: r.Place.Seq}
		}
		c.fates.note(e)
		c.fates.enter(r)
	}
	return nil
}
