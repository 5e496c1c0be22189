package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"regexp"
	"slices"
)

// outputMark says where a file ended, and tells it from another that has since taken its name.
type outputMark struct {
	size int64
	sum  uint32 // of the bytes just before size
}

// byteRange is part of a file.
type byteRange struct{ from, to int64 }

// leftovers is what follows the saved place in a file that `subscribe` appends to. It may be lines that an earlier run
// printed, zeros that a power cut left in their place, or another program's. Only zeros, and bytes that the earlier
// run had said it would write, are ever removed.
type leftovers struct {
	file, back *os.File // back reads file
	byteRange           // that are yet to be compared
	announced  byteRange
}

// findLeftovers goes on at the file's end. A mark of another file is ignored.
func findLeftovers(file *os.File, saved *outputMark, announced byteRange) (*leftovers, error) {
	// The shell opened it only for writing.
	back, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd()))
	if err != nil {
		return nil, err
	}
	l := &leftovers{file: file, back: back, announced: announced}
	l.to, err = file.Seek(0, io.SeekEnd)
	if l.from = l.to; saved != nil && saved.size <= l.to && l.markAt(saved.size) == *saved {
		l.from = saved.size
	} else if err == nil {
		err = l.abandon()
	}
	return l, err
}

func (l *leftovers) remain() bool { return l != nil && l.from < l.to }

// lineHead is how a line of JSON starts. It names the update, whose other fields, such as for_others, may differ from node to node.
var lineHead = regexp.MustCompile(`^\{"seq":\d+,"cursor":"[^"]+",`)

// unprinted is what must be appended for the file to hold these lines next.
func (l *leftovers) unprinted(text []byte) (_ []byte, err error) {
	for l.remain() && len(text) > 0 && err == nil {
		text, err = l.passOver(text)
	}
	return text, err
}

// passOver takes off the start of text what the file has already, up to the first line that differs.
func (l *leftovers) passOver(text []byte) ([]byte, error) {
	found, same := make([]byte, min(int64(len(text)), l.to-l.from)), 0
	if _, err := l.back.ReadAt(found, l.from); err != nil {
		return nil, err
	}
	for same < len(found) && found[same] == text[same] {
		same++
	}
	if l.from += int64(same); same == len(found) {
		return text[same:], nil
	}
	start := bytes.LastIndexByte(text[:same], '\n') + 1
	switch {
	case found[same] == 0 && l.isRemovable():
		return text[same:], l.truncate()
	case lineHead.Match(text[start:same]):
		rest, err := bufio.NewReader(io.NewSectionReader(l.back, l.from, l.to-l.from)).ReadBytes('\n')
		if err == nil && json.Valid(slices.Concat(text[start:same], rest)) {
			l.from += int64(len(rest))
			_, later, _ := bytes.Cut(text[same:], []byte("\n"))
			return later, nil
		} else if l.from -= int64(same - start); l.isRemovable() {
			return text[start:], l.truncate()
		}
	}
	// Something else wrote there. To repeat a line is safer than to skip one.
	return text[start:], l.abandon()
}

func (l *leftovers) truncate() error {
	if err := l.file.Truncate(l.from); err != nil {
		return fmt.Errorf("removing what a crash left of the last lines: %w", err)
	}
	l.to = l.from
	_, err := l.file.Seek(0, io.SeekEnd)
	return err
}

func (l *leftovers) isRemovable() bool {
	if l.announced.from <= l.from && l.to <= l.announced.to {
		return true
	}
	rest := io.NewSectionReader(l.back, l.from, l.to-l.from)
	for block := make([]byte, 1<<16); ; {
		n, err := rest.Read(block)
		if len(bytes.Trim(block[:n], "\x00")) > 0 || err != nil {
			return err == io.EOF && len(bytes.Trim(block[:n], "\x00")) == 0
		}
	}
}

// abandon leaves the rest as it is, and ends its last line.
func (l *leftovers) abandon() (err error) {
	last := []byte{'\n'}
	if l.from = l.to; l.to > 0 {
		_, err = l.back.ReadAt(last, l.to-1)
	}
	if last[0] != '\n' {
		_, err = l.file.WriteString("\n")
	}
	return err
}

// mark is the end of the lines so far.
func (l *leftovers) mark() (outputMark, error) {
	if l.remain() {
		return l.markAt(l.from), nil
	}
	size, err := l.file.Seek(0, io.SeekEnd)
	return l.markAt(size), err
}

func (l *leftovers) markAt(size int64) outputMark {
	before := make([]byte, min(max(size, 0), 64))
	if _, err := l.back.ReadAt(before, size-int64(len(before))); err != nil {
		return outputMark{size: -1}
	}
	return outputMark{size, crc32.ChecksumIEEE(before)}
}
