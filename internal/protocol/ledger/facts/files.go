package facts

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/savefile"
	"tidecast/internal/protocol/store"
)

const (
	// FileName names their store.Value.
	FileName = "facts"
	copyName = "facts-copy"
)

// Node hears how saves end.
type Node interface {
	// MoreFactsSaved may mean a new SavedTerm.
	MoreFactsSaved(now time.Duration)
	// RetryLater has Save called once a failed disk has rested.
	RetryLater(now time.Duration)
}

// Config is what a Set needs.
type Config struct {
	Node   Node
	Me     *site.Identity
	Notary message.Notary
	Folder vfs.FS
	Disk   store.Runner
	// Urgent, unless nil, saves the first of their files in place of Disk.
	Urgent store.Runner
	// Linked is false for a stick, or a folder that a tool has opened.
	Linked bool
}

// files keeps a Set on disk.
type files struct {
	config Config
	value  *store.Value
	// saving and saved count the facts that have been handed to the disk, and are durable.
	saving, saved int
	savedTerm     packet.Term
	savedTerms    int   // of Terms
	err           error // of the last save
	// unread says that a file which may have more has failed to read.
	unread bool
	copy   secondFile
	closed bool
}

// secondFile has the facts again, from the first revocation or book on. No packet can be read without its book. Any other fact can wait for a neighbour to bring
// it again, but that neighbour may be the very member that was revoked.
type secondFile struct {
	value *store.Value
	// saved counts the facts that it has.
	saved  int
	saving bool
}

type contents struct {
	Version int
	Facts   [][]byte
}

// Open reads all that is left of the facts in a folder.
func Open(config Config) (*Set, error) {
	s := &Set{known: map[site.FactName]bool{}, files: files{config: config}}
	s.Keys = authority.New(config.Me, config.Notary, &s.Terms)
	var err, copyErr error
	s.value, _, err = s.read(FileName, cmp.Or(config.Urgent, config.Disk))
	s.saving, s.saved, s.savedTerm = len(s.all), len(s.all), s.Terms.Newest().ID()
	s.copy.value, s.copy.saved, copyErr = s.read(copyName, config.Disk)
	copies, complete := store.Remnants(config.Folder, FileName)
	s.AddAll(factsIn(copies)...)
	s.unread, s.savedTerms = !complete, s.Terms.Len()
	return s, errors.Join(err, copyErr)
}

func (s *Set) read(name string, disk store.Runner) (_ *store.Value, count int, _ error) {
	var saved contents
	value, err := savefile.Open(s.config.Folder, disk, name, &saved, &saved.Version)
	s.AddAll(saved.Facts...)
	return value, len(saved.Facts), err
}

// factsIn lists the facts in some copies of their file. Each proves itself, so a copy that is out of date does no harm.
func factsIn(copies [][]byte) (all [][]byte) {
	for _, data := range copies {
		var saved contents
		if json.Unmarshal(data, &saved) == nil {
			all = append(all, saved.Facts...)
		}
	}
	return all
}

// BooksIn reads the books in a folder, whoever has signed them.
func BooksIn(folder vfs.FS, into *book.Library) {
	for _, name := range []string{FileName, copyName} {
		copies, _ := store.Remnants(folder, name)
		for _, raw := range factsIn(copies) {
			into.Add(pieceIn(raw))
		}
	}
}

// Close ends all saving.
func (s *Set) Close() { s.closed = true }

// Save starts to save whatever is not durable.
func (s *Set) Save() {
	defer s.saveCopy()
	if s.saving == len(s.all) && s.err == nil || s.saving > s.saved || s.closed {
		return
	}
	s.saving = len(s.all)
	term, terms := s.Terms.Newest().ID(), s.Terms.Len()
	s.value.Set(s.encode(), func(now time.Duration, err error) {
		if s.closed {
			return
		}
		if s.noteSaved(now, err); err != nil {
			s.saving = s.saved
		} else {
			s.saved, s.savedTerm, s.savedTerms = s.saving, term, terms
			s.Save()
			s.config.Node.MoreFactsSaved(now)
		}
	})
}

func (s *Set) encode() []byte { return savefile.Encode(contents{savefile.Version, s.all}) }

func (s *Set) noteSaved(now time.Duration, err error) {
	if s.err = err; err != nil {
		s.config.Node.RetryLater(now)
	}
}

// saveCopy holds nothing up. A stick needs no copy, since it links with nobody, and its manifest has one.
func (s *Set) saveCopy() {
	c, count := &s.copy, len(s.all)
	if c.saved == count || c.saving || s.closed || !s.config.Linked || !s.Keys.AnyRevoked() && !s.Keys.AnyBook() {
		return
	}
	c.saving = true
	c.value.Set(s.encode(), func(now time.Duration, err error) {
		if c.saving = false; err != nil {
			s.config.Node.RetryLater(now)
			return
		}
		c.saved = count
		s.saveCopy()
	})
}

// AllSaved reports that every fact is durable.
func (s *Set) AllSaved() bool { return s.saved == len(s.all) }

// SavedTerm is the newest that the node would still know after a crash.
func (s *Set) SavedTerm() packet.Term { return s.savedTerm }

// IsUnsaved reports that the node knows a term, and would not after a crash.
func (s *Set) IsUnsaved(id packet.Term) bool {
	if s.savedTerms == s.Terms.Len() {
		return false
	}
	term := s.Terms.Find(id)
	return term != nil && term.Place >= s.savedTerms
}

// Err is that of the last save.
func (s *Set) Err() error { return s.err }

// CheckFiles saves the facts again if either of their files is damaged. It also tries again a file that could not be read at the
// start, since that may have a revocation which no neighbour knows. found gets each fact in it.
func (s *Set) CheckFiles(found func(now time.Duration, fact []byte)) {
	s.value.Check(s.noteSaved)
	s.copy.value.Check(func(now time.Duration, err error) {
		if err != nil {
			s.copy.saved = 0
			s.config.Node.RetryLater(now)
		}
	})
	if !s.unread {
		return
	}
	s.unread = false
	savefile.ReadRemnants(s.config.Folder, s.config.Disk, FileName, func(now time.Duration, copies [][]byte, complete bool) {
		if s.closed {
			return
		}
		s.unread = !complete
		for _, raw := range factsIn(copies) {
			found(now, raw)
		}
	})
}
