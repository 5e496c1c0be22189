package uplink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

// Each report is a file, which gets its name only once it is whole. It holds two copies, so that one fault on the disk loses nothing:
//
//	length of the copy (4) | CRC-32 of the rest (4) | cover | the data of the node's own report, or a neighbour's pieces, each after its length (2)
const (
	filePrefix = "report-"
	fileName   = filePrefix + "%016x"
	// unsentMark ends the name of a report that a newer one may replace. It is taken off before any of that leaves.
	unsentMark = ".unsent"
	// placeMark ends the name of one that is accepted, with its term and number.
	placeMark = ".at-%d-%x-%d"
	// retryMark follows that, if the stream may have an earlier try in its place.
	retryMark = ".retry"
	// goneMark comes last, once the file has been emptied to save room.
	goneMark    = ".gone"
	draftName   = "draft-report"
	spoolFormat = 1
	lengthSize  = 4
	longestFile = 4 << 20
)

var errDamaged = errors.New("damaged on disk")

type cover struct {
	Format       uint8
	ID           ID
	Since        uint64
	Urgent, Ward bool
	// Clock is how far the node's ranks had come. Every file has it, since only the newest are read at a start.
	Clock packet.Tick
}

// writeFile says ErrUnsaved only if no restart can find the report. mayStay is whether one might, after the tries so far.
func writeFile(folder vfs.FS, name, receipt string, c cover, content []byte, mayStay *bool) error {
	err := writeDraft(folder, c, content)
	if err == nil {
		if err = folder.Rename(draftName, name); err == nil {
			err = errors.Join(writeReceipt(folder, receipt), folder.SyncDir())
		}
		if err == nil {
			return nil
		}
		*mayStay = errors.Join(removeReceipt(folder, receipt), removeFiles(folder, name)) != nil
	}
	if _ = folder.Remove(draftName); *mayStay { // a draft only takes room
		return fmt.Errorf("%w: %w", ErrInDoubt, err)
	}
	return fmt.Errorf("%w: %w", ErrUnsaved, err)
}

// replaceFile leaves the folder unsynced.
func replaceFile(folder vfs.FS, name string, c cover, content []byte) error {
	if err := writeDraft(folder, c, content); err != nil {
		return err
	}
	return folder.Rename(draftName, name)
}

func writeDraft(folder vfs.FS, c cover, content []byte) error {
	one := encode(c, content)
	one = encode(uint32(lengthSize+crc32.Size+len(one)), encode(crc32.ChecksumIEEE(one), one))
	file, err := folder.Open(draftName, true)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(slices.Concat(one, one), 0); err == nil {
		err = errors.Join(file.Truncate(int64(2*len(one))), file.Sync())
	}
	return errors.Join(err, file.Close())
}

// removeFiles passes over empty names.
func removeFiles(folder vfs.FS, names ...string) error {
	for _, name := range names {
		if name == "" {
			continue
		}
		if err := folder.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return folder.SyncDir()
}

func readFile(folder vfs.FS, name string) (c cover, content []byte, err error) {
	file, err := vfs.OpenToRead(folder, name)
	if err != nil {
		return c, nil, err
	}
	defer func() { _ = file.Close() }() // it was only read
	size, err := file.Size()
	if err != nil {
		return c, nil, err
	}
	size, failure := min(size, longestFile), errDamaged
	// The second copy is found by the file's size, and the first by its own word, in case the file has been cut short.
	stated := make([]byte, lengthSize)
	if n, err := file.ReadAt(stated, 0); n < min(lengthSize, int(size)) {
		failure = err
	}
	for _, span := range [][2]int64{{0, min(int64(binary.BigEndian.Uint32(stated)), size)}, {size / 2, size}} {
		var head struct{ Length, Sum uint32 }
		one := make([]byte, span[1]-span[0])
		if n, err := file.ReadAt(one, span[0]); n < len(one) {
			failure = err
		} else if rest, sound := decode(one, &head); sound && head.Sum == crc32.ChecksumIEEE(rest) {
			if content, sound = decode(rest, &c); sound && c.Format == spoolFormat {
				return c, content, nil
			}
		}
	}
	return c, nil, failure
}

// sizeOf is 0 if the disk will not say.
func sizeOf(folder vfs.FS, name string) (size int64) {
	if file, err := vfs.OpenToRead(folder, name); err == nil {
		size, _ = file.Size()
		_ = file.Close() // it was only read
	}
	return size
}

func joinPieces(pieces []*piece) (content []byte) {
	for _, p := range pieces {
		content = append(content, encode(uint16(len(p.raw)), p.raw)...)
	}
	return content
}

// splitPieces undoes joinPieces. It returns none if their sender has since been revoked.
func (n *notary) splitPieces(content []byte) (pieces []*piece) {
	for len(content) > 0 {
		var size uint16
		rest, sound := decode(content, &size)
		if !sound || len(rest) < int(size) {
			return nil
		}
		p := n.open(rest[:size])
		if p == nil {
			return nil
		}
		pieces, content = append(pieces, p), rest[size:]
	}
	return pieces
}
