package repeat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"tidecast/internal/base/packet"
)

const checkpointVersion = 1

// ErrMalformed means that bytes are not a checkpoint of this version.
var ErrMalformed = errors.New("malformed checkpoint")

// Append adds a checkpoint of the table to into: a version byte and then each run as
//
//	publisher (16) | counter | number | count | spans | that many of (first, count)
//
// in varints. A publisher's newest run carries its dropped spans. Latest's number is not kept,
// since it matters only within a term.
func (t *Table) Append(into []byte) []byte {
	into = append(into, checkpointVersion)
	for i, r := range t.runs {
		var spans []span
		if r.owner.latest == t.gone+uint64(i)+1 {
			spans = r.owner.dropped
		}
		into = append(into, r.owner.id[:]...)
		for _, n := range [...]uint64{r.counter, r.seq, r.count, uint64(len(spans))} {
			into = binary.AppendUvarint(into, n)
		}
		for _, s := range spans {
			into = binary.AppendUvarint(binary.AppendUvarint(into, s.first), s.count)
		}
	}
	return into
}

// Load returns the table in a checkpoint.
func Load(limit int, checkpoint []byte) (*Table, error) {
	if len(checkpoint) == 0 || checkpoint[0] != checkpointVersion {
		return nil, ErrMalformed
	}
	t, from := New(limit), bytes.NewReader(checkpoint[1:])
	var err error
	next := func() (n uint64) {
		if err == nil {
			n, err = binary.ReadUvarint(from)
		}
		return n
	}
	var id packet.Publisher
	for from.Len() > 0 && err == nil {
		_, err = io.ReadFull(from, id[:])
		p := t.add(id, next(), next(), next())
		for spans := next(); spans > 0 && err == nil; spans-- {
			s := span{next(), next()}
			p.dropped, p.highest = append(p.dropped, s), max(p.highest, s.first+s.count-1)
		}
	}
	if err != nil {
		return nil, ErrMalformed
	}
	return t, nil
}
