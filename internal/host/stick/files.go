package stick

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/files"
	"tidecast/internal/protocol/ledger"
)

// SaveFiles writes every version of every file in an export or a node's folder as folder/NUMBER/NAME, where NUMBER is that of
// the update which put it. It saves all that it can, and fails if any is not whole. only, unless nil, has the numbers that are wanted.
func SaveFiles(ctx context.Context, path, folder string, only map[uint64]bool, progress Progress) (saved int, err error) {
	source, err := openForReading(path, nil)
	if err != nil {
		return 0, fmt.Errorf("cannot read %s: %w", path, err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return 0, err
	}
	parts := &partSpool{Ledger: source.ledger, places: map[uint64]partPlace{}}
	if parts.file, err = os.CreateTemp(folder, ".parts-"); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, parts.file.Close(), os.Remove(parts.file.Name())) }()
	var manifests []ledger.Update
	view, found := source.view.Vetted()
	skim := ledger.Skim{Progress: func(done, all uint64) bool { progress(done, all); return true }}
	for update := range view.Skimmed(0, skim) {
		if err := cmp.Or(parts.add(update), context.Cause(ctx)); err != nil {
			return 0, err
		}
		if IsFile(update) && (only == nil || only[update.Cursor.Seq]) {
			manifests = append(manifests, update)
		}
	}
	faults := []error{unsigned(found)}
	for _, manifest := range manifests {
		if err := parts.save(ctx, manifest, filepath.Join(folder, strconv.FormatUint(manifest.Cursor.Seq, 10))); err != nil {
			faults = append(faults, fmt.Errorf("%q of update %d is not saved: %w", manifest.Label.Subject, manifest.Cursor.Seq, err))
		} else {
			saved++
		}
	}
	return saved, errors.Join(append(faults, vfs.SyncDirectory(folder))...)
}

// SaveBody writes an update's own bytes as folder/NUMBER/NAME.
func SaveBody(u ledger.Update, folder, name string) error {
	folder = filepath.Join(folder, strconv.FormatUint(u.Cursor.Seq, 10))
	if err := cmp.Or(files.CheckName(name), os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	return vfs.Replace(filepath.Join(folder, name), func(draft *os.File) error {
		_, err := draft.Write(u.Body)
		return err
	})
}

// IsFile reports that an update puts a file.
func IsFile(u ledger.Update) bool {
	return strings.HasPrefix(u.Label.Subject, files.Prefix) && !u.Label.Removes
}

var errPartMissing = errors.New("a part of it is missing")

// partSpool is a files.Log of a source's parts, since a source can only be read from its start.
type partSpool struct {
	*ledger.Ledger
	file     *os.File
	places   map[uint64]partPlace
	size     int64
	last     uint64
	searches files.Searches
}

type partPlace struct{ offset, length int64 }

func (s *partSpool) add(u ledger.Update) error {
	if s.last = u.Cursor.Seq; !u.Bulk {
		return nil
	}
	s.places[s.last] = partPlace{s.size, int64(len(u.Body))}
	s.size += int64(len(u.Body))
	_, err := s.file.Write(u.Body)
	return err
}

func (s *partSpool) Delivered() uint64 { return s.last }

func (s *partSpool) ReadParts(after, limit uint64, take func(seq uint64, body []byte)) (uint64, error) {
	through := max(after, min(after+limit, s.last))
	for seq := after + 1; seq <= through; seq++ {
		if place, isPart := s.places[seq]; isPart {
			body := make([]byte, place.length)
			if _, err := s.file.ReadAt(body, place.offset); err != nil {
				return after, err
			}
			take(seq, body)
		}
	}
	return through, nil
}

// save gives the file its name only once it is whole.
func (s *partSpool) save(ctx context.Context, manifest ledger.Update, folder string) error {
	name := strings.TrimPrefix(manifest.Label.Subject, files.Prefix)
	if err := cmp.Or(files.CheckName(name), os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	return saveUnderAnyName(folder, name, func(path string) error {
		return vfs.Replace(path, func(draft *os.File) error { return s.copy(ctx, manifest, draft) })
	})
}

func (s *partSpool) copy(ctx context.Context, manifest ledger.Update, to *os.File) error {
	reader, err := files.NewReader(manifest, &s.searches)
	for offset := int64(0); err == nil && offset < reader.Size; {
		var more []byte
		if more, err = reader.From(s, offset); more == nil && !reader.Paused {
			err = cmp.Or(err, errPartMissing)
		}
		if offset, err = offset+int64(len(more)), cmp.Or(err, context.Cause(ctx)); err == nil {
			_, err = to.Write(more)
		}
	}
	return err
}

// notOnFAT escapes what a stick's names cannot hold.
var notOnFAT = strings.NewReplacer(`"`, "%22", "*", "%2A", ":", "%3A", "<", "%3C", ">", "%3E", "?", "%3F", "|", "%7C")

func saveUnderAnyName(folder, name string, save func(path string) error) error {
	err := save(filepath.Join(folder, name))
	if escaped := notOnFAT.Replace(name); err != nil && escaped != name {
		return save(filepath.Join(folder, escaped))
	}
	return err
}
