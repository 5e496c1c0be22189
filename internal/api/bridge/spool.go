package bridge

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

const (
	// Format 2 had no stamps, marks of a repeat or bookmarks, and is read as it is. Only a spool of files is of format 4.
	spoolFormat, formatWithFiles = 3, 4
	spoolSuffix                  = ".spool"
	damagedSuffix                = ".damaged"
	// spoolSize is the weight of messages after which a new spool is begun.
	spoolSize = 8 << 20
	// crampedSpoolSize takes its place on a disk that is nearly full, so that room comes back as the mesh accepts.
	crampedSpoolSize = spoolSize / 32
	// progressRoom is about what a message's later records take.
	progressRoom = 512
	createTries  = 100
)

// The first byte of a record says what its JSON is. A message's is followed by a newline and its body.
const (
	writeRecord    = 'w' // begins each write, and lists the stretches that were torn before it
	factsRecord    = 'f'
	messageRecord  = 'm'
	progressRecord = 'p'
)

// spool is a file of messages. A message is written once, to one spool, and never moves. What then happens to it is
// added to the same file, which is removed when all its messages are settled. One process has it at a time.
type spool struct {
	RecordFile
	serial     int // rises with each spool of an outbox, whatever its group
	tornBefore []stretch
	// damaged has the file kept for a person to look at.
	damaged bool
	ahead   ahead
	onFound func(*Message)

	// These belong to the outbox's lock.
	facts     spoolFacts // as last saved
	format    int        // the least that its messages need
	changed   []*Message
	unsettled int
	lastID    uint64
	weight    int
	shelf     shelf
}

// spoolFacts is what an outbox knows of all its messages.
type spoolFacts struct {
	Format int    `json:"format"`
	Site   string `json:"site,omitzero"` // empty until a node has answered
	// Term and Post are those of the latest post that offers have gone to.
	Term uint32 `json:"term,omitzero"`
	Post string `json:"post,omitzero"`
}

func (f *spoolFacts) merge(other spoolFacts) {
	if other.Term > f.Term {
		f.Term, f.Post = other.Term, other.Post
	}
}

func spoolName(group string, serial int, unique string) string {
	return fmt.Sprintf("%s-%010d-%s%s", group, serial, unique, spoolSuffix)
}

func newSpool(group string, serial int) *spool {
	return &spool{RecordFile: RecordFile{Name: spoolName(group, serial, rand.Text()[:10])}, serial: serial}
}

func byAge(a, b *spool) int {
	return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.Name, b.Name))
}

// serialOf reports false for a file that is not one of the group's spools.
func serialOf(name, group string) (serial int, ok bool) {
	rest, ok := strings.CutPrefix(name, group+"-")
	_, err := fmt.Sscanf(rest, "%10d-", &serial)
	return serial, ok && err == nil && strings.HasSuffix(name, spoolSuffix)
}

func (s *spool) appendEntry(out []byte, kind byte, value any, body []byte) []byte {
	content, _ := json.Marshal(value) // these types always encode
	content = append([]byte{kind}, content...)
	if body != nil {
		content = append(append(content, '\n'), body...)
	}
	return AppendRecord(out, s.Name, content)
}

// beginWrite returns the first record of a write. Alone, it shows that the last was whole.
func (s *spool) beginWrite() []byte { return s.appendEntry(nil, writeRecord, s.tornBefore, nil) }

var ErrDamaged = errors.New("its record is damaged")

// bodyOf reads a message's body back.
func (s *spool) bodyOf(m *Message) ([]byte, error) {
	data := make([]byte, m.place.size)
	if _, err := s.file.ReadAt(data, int64(m.place.offset)); err != nil {
		return nil, err
	}
	content, _ := FirstRecord(s.Name, data)
	if content == nil {
		return nil, ErrDamaged
	}
	return content[len(content)-m.size:], nil
}

// remove is for a spool whose messages are all settled.
func (s *spool) remove(d disk) (err error) {
	if s.file == nil {
		return nil
	}
	if s.damaged {
		err = d.Rename(s.Name, s.Name+damagedSuffix)
	} else {
		err = d.Remove(s.Name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.SyncDir()
}
