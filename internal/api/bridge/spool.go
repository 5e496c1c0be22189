package bridge

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/base/vfs"
)

const (
	spoolFormat   = 2
	spoolSuffix   = ".spool"
	damagedSuffix = ".damaged"
	// spoolSize is the weight of messages after which a new spool is begun.
	spoolSize = 8 << 20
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
	name   string
	serial int // rises with each spool of an outbox, whatever its group
	lock   io.Closer
	file   vfs.File // nil until the first write
	size   int64    // as of the last write that succeeded
	// listed says that the file's name is durable, and torn that a write which failed may have left bytes past size.
	listed, torn bool
	tornBefore   []stretch
	// damaged has the file kept for a person to look at.
	damaged bool

	// These belong to the outbox's lock.
	facts     spoolFacts // as last saved
	changed   []*message
	unsettled int
	lastID    uint64
	weight    int
}

// spoolFacts is what an outbox knows of all its messages.
type spoolFacts struct {
	Format int    `json:"format"`
	Site   string `json:"site,omitzero"` // empty until a node has answered
	// Term and Post are those of the latest post that offers have gone to.
	Term uint32 `json:"term,omitzero"`
	Post string `json:"post,omitzero"`
	// Seen is a place in the stream. Of the updates after it, this outbox knows none to be its own.
	Seen tidecast.Cursor `json:"seen,omitzero"`
}

func (f *spoolFacts) merge(other spoolFacts) {
	if other.Term > f.Term {
		f.Term, f.Post = other.Term, other.Post
	}
	if other.Seen.Compare(f.Seen) > 0 {
		f.Seen = other.Seen
	}
}

func spoolName(group string, serial int, unique string) string {
	return fmt.Sprintf("%s-%010d-%s%s", group, serial, unique, spoolSuffix)
}

func newSpool(group string, serial int) *spool {
	return &spool{name: spoolName(group, serial, rand.Text()[:10]), serial: serial}
}

func byAge(a, b *spool) int {
	return cmp.Or(cmp.Compare(a.serial, b.serial), cmp.Compare(a.name, b.name))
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
	return appendRecord(out, s.name, content)
}

// beginWrite returns the first record of a write. Alone, it shows that the last was whole.
func (s *spool) beginWrite() []byte { return s.appendEntry(nil, writeRecord, s.tornBefore, nil) }

// append adds records durably. After an error the next call first takes back whatever this one wrote.
func (s *spool) append(d disk, data []byte) (err error) {
	if s.file == nil {
		err = s.create(d)
	} else if s.torn {
		err = s.file.Truncate(s.size)
	}
	if err != nil {
		return err
	}
	s.torn = true
	if _, err = s.file.WriteAt(data, s.size); err == nil {
		err = s.file.Sync()
	}
	if err == nil && !s.listed {
		err = d.SyncDir()
	}
	if err == nil {
		s.size, s.listed, s.torn = s.size+int64(len(data)), true, false
	}
	return err
}

// open locks the file first, since whoever had the lock may have removed it.
func (s *spool) open(d disk) (err error) {
	if s.lock, err = d.Lock(s.name); err != nil {
		return err
	}
	file, err := d.Open(s.name, false)
	if err != nil {
		_ = s.lock.Close() // nothing was written
		return err
	}
	s.file = file
	return nil
}

// create tries again if another bridge takes the empty file for a leftover, and removes it.
func (s *spool) create(d disk) (err error) {
	for range createTries {
		var file vfs.File
		if file, err = d.Open(s.name, true); err != nil {
			return err
		}
		_ = file.Close() // nothing was written
		if err = s.open(d); !errors.Is(err, vfs.ErrInUse) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
		time.Sleep(saveGap)
	}
	return err
}

var errDamaged = errors.New("its record is damaged")

// bodyOf reads a message's body back.
func (s *spool) bodyOf(m *message) ([]byte, error) {
	data := make([]byte, m.place.size)
	if _, err := s.file.ReadAt(data, int64(m.place.offset)); err != nil {
		return nil, err
	}
	content, _ := firstRecord(s.name, data)
	if content == nil {
		return nil, errDamaged
	}
	return content[len(content)-m.size:], nil
}

// remove is for a spool whose messages are all settled.
func (s *spool) remove(d disk) (err error) {
	if s.file == nil {
		return nil
	}
	if s.damaged {
		err = d.Rename(s.name, s.name+damagedSuffix)
	} else {
		err = d.Remove(s.name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.SyncDir()
}

func (s *spool) close() {
	if s.file != nil {
		_, _ = s.file.Close(), s.lock.Close() // all that counts as written has been synced
	}
}
