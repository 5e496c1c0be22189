package logtail

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

var errDamaged = errors.New("cannot be unpacked")

var unpackers = map[string]func(*io.SectionReader) (io.Reader, error){
	".gz":  func(r *io.SectionReader) (io.Reader, error) { return gzip.NewReader(r) },
	".bz2": func(r *io.SectionReader) (io.Reader, error) { return bzip2.NewReader(r), nil },
	".xz":  func(r *io.SectionReader) (io.Reader, error) { return xz.NewReader(bufio.NewReader(r)) },
	".zst": func(r *io.SectionReader) (io.Reader, error) { return zstd.NewReader(r, zstd.WithDecoderConcurrency(1)) },
	".zip": func(r *io.SectionReader) (io.Reader, error) {
		archive, err := zip.NewReader(r, r.Size())
		if err != nil || len(archive.File) != 1 {
			return nil, errors.New("it is not a zip of one file")
		}
		return archive.File[0].Open()
	},
}

func isPacked(name string) bool { return unpackers[filepath.Ext(name)] != nil }

func unpackedName(name string) string {
	if isPacked(name) {
		return strings.TrimSuffix(name, filepath.Ext(name))
	}
	return name
}

// source is the text of a file, compressed or not.
type source struct {
	handle
	name    string // when it was found, which says how it is packed
	length  int64  // of its text, as of the last sample
	durable Durable
	reread  rereading

	unpacked io.Reader // nil until a compressed file is read
	at       int64     // in that
	last     []byte    // the bytes before that
}

func openSource(path string, sync func(*os.File) error) (*source, error) {
	opened, err := openHandle(path)
	if err != nil {
		return nil, err
	}
	return &source{handle: opened, name: path, durable: Durable{Sync: sync}}, nil
}

func (s *source) close() {
	if s != nil {
		s.release()
	}
}

func (s *source) isPacked() bool { return isPacked(s.name) }

// written is when the text was last added to. Other packers keep that time, but a zip has it inside.
func (s *source) written() time.Time {
	if filepath.Ext(s.name) != ".zip" {
		return s.info.ModTime()
	}
	archive, err := zip.NewReader(&s.handle, s.info.Size())
	if err != nil || len(archive.File) != 1 || archive.File[0].Modified.Year() <= 1980 { // which stands for none
		return s.info.ModTime()
	}
	at := archive.File[0].Modified
	if at.Location() == time.UTC { // it names no zone
		return time.Date(at.Year(), at.Month(), at.Day(), at.Hour(), at.Minute(), at.Second(), 0, time.Local)
	}
	return at
}

// ReadAt is slow when it goes back in a compressed file to before the last read.
func (s *source) ReadAt(into []byte, offset int64) (int, error) {
	if !s.isPacked() {
		return s.handle.ReadAt(into, offset)
	}
	var kept int
	if back := s.at - offset; back > 0 && back <= int64(min(len(s.last), len(into))) {
		kept = copy(into, s.last[len(s.last)-int(back):])
	}
	s.last = nil
	if err := s.skipTo(offset + int64(kept)); err != nil {
		return 0, err
	}
	n, err := io.ReadFull(s.unpacked, into[kept:])
	s.at, s.last = s.at+int64(n), bytes.Clone(into[:kept+n])
	return kept + n, err
}

func (s *source) skipTo(offset int64) error {
	if s.unpacked == nil || offset < s.at {
		unpacked, err := unpackers[filepath.Ext(s.name)](io.NewSectionReader(&s.handle, 0, s.info.Size()))
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		s.unpacked, s.at = unpacked, 0
	}
	skipped, err := io.CopyN(io.Discard, s.unpacked, offset-s.at)
	s.at += skipped
	return err
}

// rest frees the memory that unpacking takes.
func (s *source) rest() { s.unpacked, s.last = nil, nil }

// hasRoom is true of a file that ends in zeros. Its logger may write into them, and change neither its size nor its time.
func (s *source) hasRoom() bool { return !s.isPacked() && s.length < s.info.Size() }

func (s *source) hasFilledRoom() bool {
	if !s.hasRoom() {
		return false
	}
	end, _ := s.textEnd(true) // the sample tells of a failure
	return end != s.length
}

// textEnd leaves out the zeros at the end. If the room is as it was, the search starts at the first empty piece after the known text.
func (s *source) textEnd(isSameRoom bool) (int64, error) {
	end, piece := s.info.Size(), make([]byte, 4096)
	for at := s.length; isSameRoom && at < end; at += int64(len(piece)) {
		if n, _ := s.handle.ReadAt(piece, at); len(bytes.TrimRight(piece[:n], "\x00")) == 0 {
			end = at
		}
	}
	for end > 0 {
		start := max(end-int64(len(piece)), 0)
		n, err := s.handle.ReadAt(piece[:end-start], start)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		} else if text := bytes.TrimRight(piece[:n], "\x00"); len(text) > 0 {
			return start + int64(len(text)), nil
		}
		end = start
	}
	return 0, nil
}

// unpackedSize fails for a file that is not whole.
func (s *source) unpackedSize() (int64, error) {
	s.rest()
	if err := s.skipTo(math.MaxInt64); !errors.Is(err, io.EOF) {
		if errors.As(err, new(*fs.PathError)) || errors.Is(err, errLeft) {
			return 0, err
		}
		return 0, fmt.Errorf("%s %w: %w", s.name, errDamaged, err)
	}
	return s.at, nil
}

// FileID tells a file from others on its disk. A new file often gets the inode of a deleted one, but not its time of birth.
type FileID struct {
	Inode uint64 `json:"inode"`
	Born  int64  `json:"born,omitzero"` // 0 if it is not known
}

// IDOf is zero for what cannot be opened.
func IDOf(path string) FileID {
	source, err := openSource(path, nil)
	if err != nil {
		return FileID{}
	}
	defer source.close()
	return source.id
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func isUnchanged(a, b fs.FileInfo) bool {
	return a == nil && b == nil || os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}
