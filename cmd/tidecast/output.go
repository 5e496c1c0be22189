package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"
)

// atomicWrite is the most that a pipe takes whole or not at all (PIPE_BUF on Linux).
const atomicWrite = 4096

// output prints lines so that a kill or a full disk leaves none half written.
type output struct {
	w     io.Writer
	text  []byte   // not yet written
	ends  []int    // of the lines in text
	file  *os.File // w, if it is a regular file
	inode uint64

	// With a cursor file, back reads file. Its bytes from next to end were printed by an earlier run, after
	// the last cursor that it saved.
	back      *os.File
	next, end int64
}

// outputMark says where a file ended, and tells it from another that has since taken its name.
type outputMark struct {
	size  int64
	inode uint64
	sum   uint32 // of the bytes just before size
}

func newOutput(w io.Writer) *output {
	o := &output{w: w}
	if file, isFile := w.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			o.file, o.inode = file, info.Sys().(*syscall.Stat_t).Ino
		}
	}
	return o
}

// add queues a line, unless an earlier run has printed it.
func (o *output) add(line []byte) {
	if o.next < o.end {
		printed := make([]byte, min(int64(len(line)), o.end-o.next))
		if _, err := o.back.ReadAt(printed, o.next); err == nil && bytes.HasPrefix(line, printed) {
			line, o.next = line[len(printed):], o.next+int64(len(printed))
		} else {
			o.next = o.end // something else wrote there. To repeat a line is safer than to skip one.
		}
	}
	o.text = append(o.text, line...)
	o.ends = append(o.ends, len(o.text))
}

func (o *output) flush() error {
	text, ends := o.text, o.ends
	o.text, o.ends = text[:0], ends[:0]
	for start, i := 0, 0; start < len(text); i++ {
		if i+1 < len(ends) && (o.file != nil || ends[i+1]-start <= atomicWrite) {
			continue
		}
		if written, err := o.w.Write(text[start:ends[i]]); err != nil {
			return errors.Join(err, o.takeBack(written))
		}
		start = ends[i]
	}
	return nil
}

// takeBack removes the part of a failed write that reached the file.
func (o *output) takeBack(written int) error {
	if o.file == nil || written == 0 {
		return nil
	}
	start, err := o.file.Seek(-int64(written), io.SeekCurrent)
	if err != nil {
		return err
	}
	return o.file.Truncate(start)
}

// resume mends the file that an earlier run left at that mark, and goes on at its end. A mark of another file is ignored.
func (o *output) resume(saved outputMark) (err error) {
	if o.file == nil {
		return nil
	}
	// The shell opened it only for writing.
	if o.back, err = os.Open(fmt.Sprint("/dev/fd/", o.file.Fd())); err != nil {
		_, err = o.file.Seek(0, io.SeekEnd)
		return err // a file that may not be read cannot be mended
	}
	size, err := o.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if saved.size > size || o.markAt(saved.size) != saved {
		if last := []byte{0}; size > 0 && o.reads(last, size-1) && last[0] != '\n' {
			_, err = o.file.WriteString("\n")
		}
		return err
	}
	whole, err := wholeLines(io.NewSectionReader(o.back, saved.size, size-saved.size))
	if o.next, o.end = saved.size, saved.size+whole; err != nil || o.end == size {
		return err
	}
	if err := o.file.Truncate(o.end); err != nil {
		return fmt.Errorf("removing the half line that the last run left: %w", err)
	}
	_, err = o.file.Seek(0, io.SeekEnd)
	return err
}

// wholeLines is the length of the lines that end before any zero byte, since a power cut can leave zeros in place of text.
func wholeLines(r io.Reader) (length int64, _ error) {
	for text, at := bufio.NewReader(r), int64(1); ; at++ {
		switch b, err := text.ReadByte(); {
		case err != nil && !errors.Is(err, io.EOF):
			return 0, err
		case b == 0:
			return length, nil
		case b == '\n':
			length = at
		}
	}
}

func (o *output) reads(into []byte, at int64) bool {
	_, err := o.back.ReadAt(into, at)
	return err == nil
}

func (o *output) markAt(size int64) outputMark {
	before := make([]byte, min(max(size, 0), 64))
	if !o.reads(before, size-int64(len(before))) {
		return outputMark{}
	}
	return outputMark{size, o.inode, crc32.ChecksumIEEE(before)}
}

// sync makes the lines so far durable, and returns their end. That is zero where the output cannot be mended.
func (o *output) sync() (outputMark, error) {
	if o.file == nil {
		return outputMark{}, nil
	}
	if err := o.file.Sync(); err != nil || o.back == nil {
		return outputMark{}, err
	}
	if o.next < o.end {
		return o.markAt(o.next), nil
	}
	size, err := o.file.Seek(0, io.SeekEnd)
	return o.markAt(size), err
}

func (o *output) close() {
	if o.back != nil {
		_ = o.back.Close() // it was only read
	}
}
