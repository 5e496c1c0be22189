package picture

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/clock"
)

// The file is a bbolt database with a bucket for small words and one for large, since a change rewrites its neighbours. A word's key is its own key's length in two bytes, that key, and its slot.
// Each value begins with a checksum of its key and the rest. A word goes on with its heading, a line of JSON, and its body.
// One more value is the summary, whose total of all other checksums shows that none is missing.
const (
	fileFormat = 1
	// lockPatience allows for a program that has just been killed, whose lock may last for as long as its mapping.
	lockPatience = 5 * time.Second
	// openingSuffix names a file that exists while the database is checked. bbolt trusts its pages, so damage can end the program.
	openingSuffix          = ".opening"
	largeBytes             = 4096
	sumBytes, headingBytes = 4, 16 + 8 + 1 + 1
)

var (
	smallBucket, largeBucket, summaryKey = []byte("words"), []byte("large words"), []byte{0}

	// ErrNewer is for a file that is left as it is.
	ErrNewer   = errors.New("a newer version of this program saved it")
	errDamaged = errors.New("it is damaged")
)

type summary struct {
	Format int    `json:"format"`
	Total  uint64 `json:"total"`
	// Saved lets the post's time go on while the program is stopped.
	Saved clock.Moment `json:"saved,omitzero"`
	progress
}

type savedWord struct {
	Update apiwire.Update `json:"update"`
	*Word
}

type file struct {
	db *bbolt.DB
	// last is the summary that it has. Only the one who saves uses it.
	last summary
}

// guarded turns the panic, or the fault of memory, that a damaged page causes into an error.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return use()
}

// openFile checks every word. Its caller must keep other programs from the file.
func openFile(path string) (f *file, err error) {
	if _, err := os.Stat(path + openingSuffix); err == nil {
		return nil, fmt.Errorf("%w: the last program that opened it ended just then", errDamaged)
	}
	_ = os.WriteFile(path+openingSuffix, nil, 0o600) // a full disk is no reason to show nothing
	defer func() { _ = os.Remove(path + openingSuffix) }()
	f = &file{last: summary{Format: fileFormat}}
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if err := f.inspect(path); errors.Is(err, ErrNewer) || errors.Is(err, fs.ErrPermission) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	if err := f.open(path, bbolt.Options{}); err != nil { // with NoFreelistSync it would follow pages where no panic can be caught
		return nil, err
	}
	return f, nil
}

// inspect opens it only to read. bbolt then leaves its lock to end with the descriptor, so no new process may get a copy of that.
func (f *file) inspect(path string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	err := f.open(path, bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
	if err != nil {
		return err
	} else if err = f.check(); err == nil {
		err = guarded(func() error { return f.db.View(checkPages) })
	}
	return errors.Join(err, f.close())
}

func (f *file) open(path string, options bbolt.Options) error {
	options.Timeout = lockPatience
	return guarded(func() (err error) {
		f.db, err = bbolt.Open(path, 0o600, &options)
		return err
	})
}

func (f *file) close() error { return guarded(f.db.Close) }

// view uses each bucket, the small words' first. A file that has never been saved to has none.
func (f *file) view(use func(*bbolt.Bucket) error) error {
	return guarded(func() error {
		return f.db.View(func(tx *bbolt.Tx) error {
			for _, name := range [][]byte{smallBucket, largeBucket} {
				if b := tx.Bucket(name); b == nil {
					continue
				} else if err := use(b); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func sumOf(key, content []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, content)
}

func withSum(key, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, sumOf(key, content)), content...)
}

// contentOf returns nil if the checksum is wrong.
func contentOf(key, value []byte) []byte {
	if len(value) <= sumBytes || binary.BigEndian.Uint32(value) != sumOf(key, value[sumBytes:]) {
		return nil
	}
	return value[sumBytes:]
}

func (f *file) check() error {
	var total uint64
	buckets := 0
	err := f.view(func(b *bbolt.Bucket) error {
		if buckets++; buckets == 1 {
			if err := f.readSummary(b); err != nil {
				return err
			}
		}
		return b.ForEach(func(key, value []byte) error {
			if contentOf(key, value) == nil || !bytes.Equal(b.Get(key), value) {
				return errors.New("a word's checksum is wrong")
			} else if !bytes.Equal(key, summaryKey) {
				total += uint64(binary.BigEndian.Uint32(value))
			}
			return nil
		})
	})
	if err == nil && (total != f.last.Total || buckets == 1) {
		return errors.New("some words are missing")
	}
	return err
}

// checkPages shows that no page is both in use and free. bbolt's own check cannot catch a fault, and believes any length of a page.
func checkPages(tx *bbolt.Tx) error {
	err := tx.ForEach(func(name []byte, b *bbolt.Bucket) error {
		if b == nil || !bytes.Equal(name, smallBucket) && !bytes.Equal(name, largeBucket) {
			return errors.New("it has an unknown bucket")
		}
		return nil
	})
	if err != nil {
		return err
	}
	pages := int(tx.Size()) / tx.DB().Info().PageSize
	for id := 2; id < pages; id++ {
		page, err := tx.Page(id)
		if err != nil {
			return err
		} else if page.Type == "free" {
			continue
		} else if page.OverflowCount < 0 || page.OverflowCount >= pages-id {
			return errors.New("a page is longer than the file")
		}
		id += page.OverflowCount
	}
	for fault := range tx.Check(bbolt.WithKVStringer(unread{})) {
		err = cmp.Or(err, fault)
	}
	return err
}

// unread keeps a damaged key, which may seem longer than the file, out of a message.
type unread struct{}

func (unread) KeyToString([]byte) string   { return "a key" }
func (unread) ValueToString([]byte) string { return "a value" }

func (f *file) readSummary(b *bbolt.Bucket) error {
	var head struct{ Format int }
	content := contentOf(summaryKey, b.Get(summaryKey))
	if json.Unmarshal(content, &head) == nil && head.Format > fileFormat {
		return ErrNewer
	}
	return json.Unmarshal(content, &f.last)
}

func prefixOf(key Key) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(key))), key...)
}

func (f *file) load(key Key) (words map[slot]*Word, _ error) {
	prefix := prefixOf(key)
	err := f.view(func(b *bbolt.Bucket) (err error) {
		c := b.Cursor()
		for at, value := c.Seek(prefix); bytes.HasPrefix(at, prefix) && err == nil; at, value = c.Next() {
			if words == nil {
				words = map[slot]*Word{}
			}
			words[slot(at[len(prefix):])], err = decodeWord(contentOf(at, value))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return words, nil
}

func (f *file) each(visit func(Key, heading)) error {
	return f.view(func(b *bbolt.Bucket) error {
		return b.ForEach(func(key, value []byte) error {
			if content := contentOf(key, value); content == nil {
				return errDamaged
			} else if !bytes.Equal(key, summaryKey) {
				h := heading{seq: binary.BigEndian.Uint64(content[16:]), kind: Kind(content[24]), footing: Footing(content[25])}
				copy(h.name[:], content)
				visit(Key(key[2:len(key)-len(slot{})]), h)
			}
			return nil
		})
	})
}

func encodeWord(w *Word) ([]byte, error) {
	saved := savedWord{apiwire.NewUpdate(w.Update), w}
	saved.Update.Text, saved.Update.Base64 = nil, nil
	line, err := json.Marshal(saved)
	content := append(binary.BigEndian.AppendUint64(slices.Clone(w.Name[:]), w.Cursor.Seq), byte(w.Kind), byte(w.Footing))
	return slices.Concat(content, line, []byte("\n"), w.Body), err
}

func decodeWord(content []byte) (*Word, error) {
	line, body, _ := bytes.Cut(content[min(headingBytes, len(content)):], []byte("\n"))
	saved := savedWord{Word: new(Word)}
	if err := json.Unmarshal(line, &saved); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	w := saved.Word
	if w.Update = saved.Update.Native(); len(body) > 0 {
		w.Body = bytes.Clone(body)
	}
	if w.Form == Event {
		e, err := cot.Parse(w.Body)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		}
		e.Arrived, w.Event, w.Body = w.Arrived, &e, e.XML
	}
	return w, nil
}

// write returns how many bytes the disk was given.
func (f *file) write(changes []change, s summary) (written int64, err error) {
	slices.SortFunc(changes, func(a, b change) int { // bbolt splits its pages only at the end
		return cmp.Or(cmp.Compare(len(a.key), len(b.key)), cmp.Compare(a.key, b.key), bytes.Compare(a.at[:], b.at[:]))
	})
	s.Format, s.Total = fileFormat, f.last.Total
	before := f.db.Stats()
	err = guarded(func() error {
		return f.db.Update(func(tx *bbolt.Tx) error {
			small, err := tx.CreateBucketIfNotExists(smallBucket)
			large, otherErr := tx.CreateBucketIfNotExists(largeBucket)
			for err = errors.Join(err, otherErr); err == nil && len(changes) > 0; changes = changes[1:] {
				err = s.apply(small, large, changes[0])
			}
			if err != nil {
				return err
			}
			content, err := json.Marshal(s)
			return errors.Join(err, small.Put(summaryKey, withSum(summaryKey, content)))
		})
	})
	if err == nil {
		f.last = s
	}
	after := f.db.Stats()
	return after.TxStats.GetPageAlloc() - before.TxStats.GetPageAlloc(), err
}

func (s *summary) apply(small, large *bbolt.Bucket, c change) error {
	key := append(prefixOf(c.key), c.at[:]...)
	for _, b := range []*bbolt.Bucket{small, large} {
		if old := b.Get(key); old != nil {
			s.Total -= uint64(binary.BigEndian.Uint32(old))
			if err := b.Delete(key); err != nil {
				return err
			}
		}
	}
	if c.word == nil {
		return nil
	}
	content, err := encodeWord(c.word)
	if s.Total += uint64(sumOf(key, content)); len(content) > largeBytes {
		return errors.Join(err, large.Put(key, withSum(key, content)))
	}
	return errors.Join(err, small.Put(key, withSum(key, content)))
}
