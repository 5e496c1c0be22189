package bridge

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// lockPatience outlasts the lock of a bridge that was killed, which the system frees a little after the process has gone.
const lockPatience = time.Second

var (
	messagesBucket, notesBucket = []byte("messages"), []byte("notes")

	errSpoolInUse = errors.New("another bridge on this machine is using it")
)

// spool is the file in which a bridge keeps its messages across a restart. One process has it at a time.
type spool struct {
	db    *bbolt.DB
	path  string
	found []*message // when it was opened, in the order of their arrival
}

// openSpool sets a damaged file aside, since nobody may be there to do so.
func (b *Bridge) openSpool(name string) (*spool, error) {
	s := &spool{path: filepath.Join(b.StateDir, name+".db")}
	err := os.MkdirAll(b.StateDir, 0o700)
	if err == nil {
		var damaged bool
		if damaged, err = s.open(); damaged && os.Rename(s.path, s.path+".damaged") == nil {
			b.Notice(fmt.Sprintf("%s is damaged (%v), and what waited in it is lost; it is kept as %[1]s.damaged", s.path, err))
			_, err = s.open()
		}
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("%s: %w", s.path, errSpoolInUse)
	} else if err != nil {
		return nil, fmt.Errorf("the bridge needs a folder that it can write to; name one with --state: %w", err)
	}
	return s, nil
}

func (s *spool) open() (damaged bool, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil { // which is how the library reports a bad page
			damaged, err = true, fmt.Errorf("%v", cause)
		}
	}()
	if s.db, err = bbolt.Open(s.path, 0o600, &bbolt.Options{Timeout: lockPatience}); err != nil {
		return errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum), err
	}
	s.found = nil
	err = s.db.View(func(tx *bbolt.Tx) error {
		if tx.Bucket(messagesBucket) == nil {
			return nil
		}
		return tx.Bucket(messagesBucket).ForEach(func(key, value []byte) error {
			m := &message{id: binary.BigEndian.Uint64(key), stored: true}
			s.found = append(s.found, m)
			return json.Unmarshal(value, m)
		})
	})
	if err != nil {
		return true, errors.Join(err, s.db.Close())
	}
	return false, nil
}

// save writes messages by their ids, and removes those that are nil, all or none.
func (s *spool) save(changes map[uint64]*message) error {
	return s.db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(messagesBucket)
		if err != nil {
			return err
		}
		bucket.FillPercent = 1                                 // ids only rise
		for _, id := range slices.Sorted(maps.Keys(changes)) { // the library is slow with keys out of order
			if key := binary.BigEndian.AppendUint64(nil, id); changes[id] == nil {
				err = bucket.Delete(key)
			} else {
				err = putJSON(bucket, key, changes[id])
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// revise reads a note into value, if there is one, calls change, and saves value.
func (s *spool) revise(name string, value any, change func()) error {
	return s.db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(notesBucket)
		if err != nil {
			return err
		}
		if saved := bucket.Get([]byte(name)); saved != nil {
			err = json.Unmarshal(saved, value)
		}
		change()
		return errors.Join(err, putJSON(bucket, []byte(name), value))
	})
}

func putJSON(bucket *bbolt.Bucket, key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return bucket.Put(key, encoded)
}
