package disk

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"

	"tidecast/internal/base/vfs"
)

// truncation is the Length of a change that set the file's size to its Offset.
const truncation = -1

// change is one unsynced write or truncation. In an undo file, Replaced bytes follow it.
type change struct{ Offset, Length, SizeBefore, Replaced int64 }

// note records a change that is about to be made.
func (f *journalledFile) note(offset, length int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	c := change{Offset: offset, Length: length, SizeBefore: size, Replaced: max(size-offset, 0)}
	if length != truncation {
		c.Replaced = min(c.Replaced, length)
	}
	old := make([]byte, c.Replaced)
	if _, err := f.ReadAt(old, offset); err != nil && len(old) > 0 {
		return err
	}
	record, _ := binary.Append(nil, binary.LittleEndian, c) // fails only for types with no fixed size
	_, err = f.undo.Write(append(record, old...))
	return err
}

// readUndo returns an undo file's whole records, and their length. A kill may have cut the last short.
func readUndo(path string) (records []vfs.Change, length int64, err error) {
	rest, err := os.ReadFile(path)
	for {
		var c change
		header, short := binary.Decode(rest, binary.LittleEndian, &c)
		end := int64(header) + c.Replaced
		if short != nil || end > int64(len(rest)) {
			return records, length, err
		}
		records = append(records, vfs.Change{
			Offset: c.Offset, Length: c.Length, SizeBefore: c.SizeBefore, Before: rest[header:end], Truncation: c.Length == truncation,
		})
		rest, length = rest[end:], length+end
	}
}

func trimUndo(path string) error {
	_, length, err := readUndo(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, length)
}

func (n Node) eachUndo(visit func(path string) error) error {
	entries, err := os.ReadDir(n.journal())
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), undoSuffix) {
			err = errors.Join(err, visit(n.journal(entry.Name())))
		}
	}
	return err
}

// CutPower leaves a dead node's log as a power cut might. Creations, removals and renames that were
// not synced are undone. Unsynced writes fare as on a simulated disk.
func (n Node) CutPower(random *rand.Rand) error {
	text, err := os.ReadFile(n.journal(namesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it has not run on this disk, or not since the last cut
	}
	var names map[string]string
	if err := errors.Join(err, json.Unmarshal(text, &names)); err != nil {
		return err
	}
	if err := n.eachUndo(func(path string) error { return undo(path, random) }); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(n.Log()), os.Mkdir(n.Log(), 0o700)); err != nil {
		return err
	}
	for name, inode := range names {
		if err := os.Link(n.journal(inode), n.Log()+"/"+name); err != nil {
			return err
		}
	}
	return os.RemoveAll(n.journal())
}

func undo(path string, random *rand.Rand) error {
	records, _, err := readUndo(path)
	if err != nil || len(records) == 0 {
		return err
	}
	file, err := os.OpenFile(strings.TrimSuffix(path, undoSuffix), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		err = vfs.Tear(file, size, records, random)
	}
	return errors.Join(err, file.Close())
}
