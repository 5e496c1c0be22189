package main

import (
	"io"
	"os"
)

// pipeWrites remembers the writes to a pipe that its reader has not taken whole, so that they are not lost with that reader.
type pipeWrites struct {
	pipe   *os.File
	writes []pipeWrite
	bytes  int // in writes
}

type pipeWrite struct {
	length    int
	announced []byte // the cursor file, as it stood just before
}

// watchPipe gives nil for any other output.
func watchPipe(w io.Writer) *pipeWrites {
	if file, isFile := w.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeNamedPipe != 0 {
			return &pipeWrites{pipe: file}
		}
	}
	return nil
}

func (p *pipeWrites) add(w pipeWrite) {
	p.writes, p.bytes = append(p.writes, w), p.bytes+w.length
	p.forgetTaken()
}

// forgetTaken keeps too many if another program writes to the pipe as well, which only repeats lines.
func (p *pipeWrites) forgetTaken() (readerGone bool) {
	unread, readerGone := lookAtPipe(p.pipe)
	for len(p.writes) > 0 && p.bytes-p.writes[0].length >= unread {
		p.writes, p.bytes = p.writes[1:], p.bytes-p.writes[0].length
	}
	return readerGone
}

// firstLost gives the first write that will never be read whole, or nil.
func (p *pipeWrites) firstLost() *pipeWrite {
	if p == nil || !p.forgetTaken() || len(p.writes) == 0 {
		return nil
	}
	return &p.writes[0]
}
