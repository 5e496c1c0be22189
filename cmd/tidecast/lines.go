package main

import (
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

var errUnfinished = errors.New("it has no line end, and a program still has the file open for writing, so it is left for a later run")

// wholeLines is input whose end completes a line only if its writer was not cut short, as far as can be told.
type wholeLines struct {
	ctx     context.Context
	source  io.Reader
	midLine bool
	durable logtail.Durable
}

func (w *wholeLines) Read(into []byte) (int, error) {
	n, err := w.source.Read(into)
	if n > 0 {
		if file := regularFile(w.source); file != nil {
			if err := w.durable.Secure(file); err != nil {
				return 0, err
			}
		}
		w.midLine = into[n-1] != '\n' && into[n-1] != '\r'
	}
	if err != io.EOF || !w.midLine {
		return n, err
	}
	if file := regularFile(w.source); file != nil && isBeingWritten(file) {
		return n, errUnfinished
	} else if _, isFile := w.source.(*os.File); isFile && file == nil && !sleep.For(w.ctx, signalTime) {
		return n, w.ctx.Err()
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
