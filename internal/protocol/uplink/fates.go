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

// A report's files tell its fate for as long as it has them. Before they go, it gets a slot in the file of fates. Files do not go in the order of
// sending, so once all are taken it gets that of the oldest report:
//
//	CRC-32 of the record (4) | fateRecord | zeros
const (
	fatesName      = "run-fates"
	fateSlot       = 64
	mostRemembered = 2 * MaxWaiting
)

type fateRecord struct {
	Serial uint64 // from 1
	Slot   uint16
	Number uint64 // of the report's file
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
	slots  []slot
	serial uint64
	onEnd  func(Entry)
}

// slot has the record with that serial. Its number and heir are those of the latest report to be promised it, whose record may be on its way to the disk.
type slot struct {
	id, heir       ID
	serial, number uint64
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

// slotFor gives a report the same one each time, or it would push out several others.
func (f *fates) slotFor(id ID, number uint64) (at int) {
	for i, s := range f.slots {
		if s.number == number && s.heir == id {
			return i
		} else if s.number < f.slots[at].number {
			at = i
		}
	}
	if len(f.slots) < mostRemembered {
		at, f.slots = len(f.slots), append(f.slots, slot{})
	}
	return at
}

func (f *fates) nextRecord(e Entry, number uint64, outdated bool) fateRecord {
	at := f.slotFor(e.ID, number)
	f.serial, f.slots[at].heir, f.slots[at].number = f.serial+1, e.ID, number
	return fateRecord{f.serial, uint16(at), number, e.ID, packet.Origin{Term: e.Cursor.Term, Seq: e.Cursor.Seq}, e.Sent.UnixMilli(), uint32(e.Bytes), e.Urgent, outdated}
}

// recordFate may fail, and the fate is then not known after a restart.
func (c *custody) recordFate(e Entry, number uint64, outdated bool) {
	record := c.fates.nextRecord(e, number, outdated)
	c.fates.enter(record)
	c.Disk.Run(func() error { return writeFates(c.FS, record) }, func(time.Duration, error) {})
}

// enter has a report that has ended be known for as long as its record is in the file.
func (f *fates) enter(record fateRecord) {
	f.byID[record.ID] = ending{f.byID[record.ID].Entry, record.Serial, record.Outdated}
	f.occupy(record)
}

func (f *fates) occupy(record fateRecord) {
	f.slots = append(f.slots, make([]slot, max(int(record.Slot)+1-len(f.slots), 0))...)
	if old := f.slots[record.Slot]; old.serial > 0 && old.id != record.ID && f.byID[old.id].serial == old.serial {
		delete(f.byID, old.id)
	}
	f.slots[record.Slot], f.serial = slot{record.ID, record.ID, record.Serial, record.Number}, max(f.serial, record.Serial)
}

func writeFates(folder vfs.FS, records ...fateRecord) error {
	file, err := folder.Open(fatesName, true)
	if err != nil {
		return err
	}
	for _, r := range records {
		slot := make([]byte, fateSlot)
		copy(slot, encode(crc32.ChecksumIEEE(encode(r)), encode(r)))
		if _, err = file.WriteAt(slot, int64(r.Slot)*fateSlot); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}

// parseFates passes over slots that are spoilt, and lists the others with the oldest first.
func parseFates(saved []byte) (records []fateRecord) {
	for slot := range slices.Chunk(saved, fateSlot) {
		var read struct {
			Sum    uint32
			Record fateRecord
		}
		if _, sound := decode(slot, &read); sound && read.Sum == crc32.ChecksumIEEE(encode(read.Record)) && read.Record.Slot < mostRemembered {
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
	saved := make([]byte, min(size, mostRemembered*fateSlot))
	if n, err := file.ReadAt(saved, 0); n < len(saved) {
		return err
	}
	for _, r := range parseFates(saved) {
		c.files = max(c.files, r.Number)
		if known, found := c.fates.byID[r.ID]; found && known.serial == 0 {
			c.fates.occupy(r) // its file speaks for it, but may go with no new record
			continue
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
