package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"tidecast/internal/host/logtail"
	"tidecast/internal/host/sleep"
)

// signalTime is how long a signal that killed the program at the other end of a pipe may take to reach this one.
const signalTime = 250 * time.Millisecond

// feederLag is how long a program may take to end once it has printed its last.
const feederLag = 2 * time.Second

var (
	errUnfinished = errors.New("it has no line end, and a program still has the file open for writing, so it is left for a later run")
	errLeftOpen   = errors.New("it has no line end, and the program that printed it ended only later, so it may be half a line, and is not published")
)

// wholeLines is input whose end completes a line only if its writer was not cut short, as far as can be told.
type wholeLines struct {
	ctx     context.Context
	source  io.Reader
	now     func() time.Time
	tell    func(string)
	durable logtail.Durable
	// endsLines says that the input has had a line end, so its writer would have given the last line one too.
	midLine, endsLines bool
}

func (w *wholeLines) Read(into []byte) (int, error) {
	began := w.now()
	n, err := w.source.Read(into)
	if n > 0 {
		if file := regularFile(w.source); file != nil {
			if err := w.durable.Secure(file); err != nil {
				return 0, err
			}
		}
		w.midLine = into[n-1] != '\n' && into[n-1] != '\r'
		w.endsLines = w.endsLines || bytes.ContainsAny(into[:n], "\r\n")
	}
	if err != io.EOF || !w.midLine {
		return n, err
	}
	file := regularFile(w.source)
	_, isFile := w.source.(*os.File)
	switch isPipe := isFile && file == nil; {
	case file != nil && isBeingWritten(file):
		return n, errUnfinished
	case file == nil && w.endsLines && w.now().Sub(began) > feederLag && !isTerminal(w.source):
		return n, errLeftOpen
	case isPipe && !sleep.For(w.ctx, signalTime):
		return n, w.ctx.Err()
	case isPipe && w.endsLines:
		w.tell("the last line has no line end, and is published as it is: if the program that printed it was stopped, it may be half a line")
	}
	w.midLine = false
	return n, io.EOF
}

// regularFile is nil for a pipe, a terminal or anything else.
func regularFile(stream any) *os.File {
	if file, isFile := stream.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file
		}
	}
	return nil
}
