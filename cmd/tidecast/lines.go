package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"tidecast/internal/host/logtail"
	"tidecast/internal/host/sleep"
)

// signalTime is how long a signal that killed the program at the other end of a pipe may take to reach this one.
const signalTime = 250 * time.Millisecond

var (
	errUnfinished = errors.New("it has no line end, and a program still has the file open for writing, so it is left for a later run")
	errLeftOpen   = errors.New("it has no line end, so the program that printed it may have been stopped half way, and it is not published; end each line, or give a file with < in place of a pipe")
)

// wholeLines is input whose end completes a line only if its writer was not cut short. A pipe does not say how its writer ended.
type wholeLines struct {
	ctx     context.Context
	source  io.Reader
	durable logtail.Durable
	// open is what follows the last line end.
	open []byte
	// endsLines says that the input has had a line end, so its writer would have given the last line one too.
	endsLines bool
}

func (w *wholeLines) Read(into []byte) (int, error) {
	n, err := w.source.Read(into)
	if n > 0 {
		if file := regularFile(w.source); file != nil {
			if err := w.durable.Secure(file); err != nil {
				return 0, err
			}
		}
		if at := bytes.LastIndexAny(into[:n], "\r\n"); at >= 0 {
			w.open, w.endsLines = append(w.open[:0], into[at+1:n]...), true
		} else {
			w.open = append(w.open, into[:n]...)
		}
	}
	if err != io.EOF || len(bytes.TrimSpace(w.open)) == 0 {
		return n, err
	}
	file := regularFile(w.source)
	_, isFile := w.source.(*os.File)
	switch isPipe := isFile && file == nil; {
	case file != nil && isBeingWritten(file):
		return n, errUnfinished
	case isPipe && !sleep.For(w.ctx, signalTime):
		return n, w.ctx.Err()
	case isPipe && w.endsLines && !isTerminal(w.source) && !isClosedJSON(w.open):
		return n, errLeftOpen
	}
	w.open = nil
	return n, io.EOF
}

// isClosedJSON reports an object or an array, which no longer line can begin with.
func isClosedJSON(line []byte) bool {
	return json.Valid(line) && strings.ContainsRune("{[", rune(bytes.TrimSpace(line)[0]))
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
