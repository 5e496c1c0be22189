package files

import (
	"cmp"
	"errors"
	"slices"

	"tidecast/internal/protocol/ledger"
)

// A reader goes through up to nearby updates, and nearbyPackets, to get to its next part. Where they are being fetched, that is
// quicker than to search for the part's packet.
const nearby, nearbyPackets = 4096, 400

// ErrStranded says that a file's manifest has left the stream while it was being read.
var ErrStranded = errors.New("that version of the file is on a stranded branch")

// Log is the part of a ledger that a reader uses.
type Log interface {
	ReadParts(after, limit uint64, take func(seq uint64, body []byte)) (through uint64, err error)
	Shared(cursor ledger.Cursor) uint64
	PacketOf(seq uint64) uint64
	Delivered() uint64
	Epoch() uint64
}

// Reader reads one version of a file, whatever is put after it. It holds one part of each level.
type Reader struct {
	Manifest
	// Paused says that the last call of From found nothing, and that the next has work to do at once.
	Paused bool

	// The manifest is at cursor. Its numbers are those of the history that it was first accepted in, at place.
	cursor, place ledger.Cursor
	levels        []level // the file's own comes first
	after         uint64  // the last update that it has read
	left          uint64  // where it set out for the part that it wants
	searches      *Searches
}

type level struct {
	size   int64
	digest digest
	body   []byte
}

// NewReader takes the value of a file's subject. Its only error is ErrMalformed.
func NewReader(value ledger.Update, searches *Searches) (*Reader, error) {
	m, err := ParseManifest(value.Body)
	r := &Reader{Manifest: m, cursor: value.Cursor, place: cmp.Or(value.Origin, value.Cursor), levels: []level{{size: m.Size}}, searches: searches}
	for size := m.Size; size > PartSize; r.levels = append(r.levels, level{size: size}) {
		size = partsIn(size) * refSize
	}
	return r, err
}

// From returns the file's bytes from an offset before its end, up to the end of a part. They must not be changed. With none,
// ask again several times a second. Its errors are ErrStranded, ErrMalformed and *ledger.GapError.
func (r *Reader) From(log Log, offset int64) ([]byte, error) {
	if r.Paused = false; log.Shared(r.cursor) < r.cursor.Seq {
		return nil, ErrStranded
	}
	return r.from(log, 0, offset)
}

func (r *Reader) from(log Log, height int, offset int64) (_ []byte, err error) {
	l, index, wanted := &r.levels[height], offset/PartSize, ref(r.Root)
	if height+1 < len(r.levels) {
		if wanted, err = r.from(log, height+1, index*refSize); wanted == nil {
			return nil, err
		}
	}
	if l.body == nil || l.digest != wanted.digest() {
		if l.body, err = r.fetch(log, wanted); l.body == nil {
			return nil, err
		}
		l.digest = digestOf(l.body)
	}
	if l.digest != wanted.digest() || int64(len(l.body)) != min(l.size-index*PartSize, PartSize) {
		return nil, ErrMalformed
	}
	return l.body[offset%PartSize:], nil
}

func (r *Reader) fetch(log Log, wanted ref) (body []byte, err error) {
	seq := wanted.seq()
	if seq == 0 || seq >= r.place.Seq {
		return nil, ErrMalformed
	}
	if fork := log.Shared(r.place); seq > fork {
		if seq, r.Paused, err = r.searches.since(log, fork).find(log, wanted.digest(), r.cursor); seq == 0 {
			return nil, err
		}
	}
	between := seq - 1 - r.after // which is vast if the part lies behind
	if r.after == 0 || between > nearby || between > 0 && r.after > r.left && log.PacketOf(r.after) > log.PacketOf(max(r.left, 1))+nearbyPackets {
		r.after, r.left = seq-1, seq-1
	}
	before := r.after
	r.after, err = log.ReadParts(before, seq-before, func(number uint64, part []byte) {
		if number == seq {
			body, r.left = part, seq
		}
	})
	if hole, ok := errors.AsType[*ledger.GapError](err); ok && hole.Resume.Seq < seq {
		r.after, err = seq-1, nil
	}
	if r.Paused = body == nil && r.after > before; body == nil && r.after == seq {
		err = ErrMalformed
	}
	return body, err
}

// Searches finds the parts that were recovered from stranded branches, and so have new numbers. A node's readers share it.
type Searches []*search

const mostSearches = 4

// search has the number of each part that follows a fork, as far as it has read.
type search struct {
	epoch, fork, after uint64
	found              map[digest]uint64
	hole               error // the last that it passed
}

func (all *Searches) since(log Log, fork uint64) *search {
	*all = slices.DeleteFunc(*all, func(s *search) bool { return s.epoch != log.Epoch() })
	if at := slices.IndexFunc(*all, func(s *search) bool { return s.fork == fork }); at >= 0 {
		return (*all)[at]
	}
	s := &search{epoch: log.Epoch(), fork: fork, after: fork, found: map[digest]uint64{}}
	*all = append((*all)[max(len(*all)+1-mostSearches, 0):], s)
	return s
}

// find returns 0 until it has met the part. Parts come back before their manifest, so one that the whole stream lacks is lost, at least for now.
func (s *search) find(log Log, wanted digest, manifest ledger.Cursor) (seq uint64, paused bool, err error) {
	before := s.after
	if s.found[wanted] == 0 {
		s.after, err = log.ReadParts(before, nearby, func(seq uint64, body []byte) { s.found[digestOf(body)] = seq })
	}
	if hole, ok := errors.AsType[*ledger.GapError](err); ok {
		s.after, s.hole, err = hole.Resume.Seq, err, nil
	}
	switch {
	case s.found[wanted] > 0 || s.after < log.Delivered():
	case s.hole != nil:
		s.after, s.hole, err = s.fork, nil, s.hole // it may be mended before the next try
	case s.after >= manifest.Seq:
		manifest.Seq--
		err = &ledger.GapError{Resume: manifest}
	}
	return s.found[wanted], s.after > before, err
}
