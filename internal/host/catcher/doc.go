// Package catcher keeps what a program's clients have written from dying with that program.
//
// A second process has a copy of each socket. The program only looks at what comes, and takes it out of the socket once it
// has saved it. If the program dies, the catcher saves what is still there. If the catcher dies, another is started.
// See journal/catching-a-killed-bridge.md.
package catcher

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A caught file's name has the mark, its run, its place among that run's sockets, a dash and its socket's ID. An earlier release's has no run.
const (
	caughtMark, placeDigits = ".caught-", 4
	// datagramsMark begins the ID of a socket for those.
	datagramsMark = "datagrams."
)

// Turn says which runs have served since something was caught. What they heard is newer.
type Turn int

const (
	NoRunSince Turn = iota
	ThisRunSince
	OtherRunsSince
)

// Caught is what a client had written, and an earlier run may not have saved. It may begin and end in the middle of a message.
type Caught struct {
	// ID is that of its Tap, or the name of a socket whose Datagrams it has.
	ID        string
	Data      []byte
	Datagrams []Datagram
	// At is when it was saved, by this machine's clock.
	At   time.Time
	Turn Turn

	path, run string
}

// Datagram comes with the control messages that its socket has asked for.
type Datagram struct{ Data, Control []byte }

func newID() string { return rand.Text() }

// caught has each run's oldest connection first. It leaves out those that are known, and any that cannot be read yet.
func caught(stem string, known map[string]bool) (all []Caught) {
	files, _ := os.ReadDir(filepath.Dir(stem)) // the program tells of a folder that it cannot read
	for _, file := range files {
		rest, isCaught := strings.CutPrefix(file.Name(), filepath.Base(stem)+caughtMark)
		runAndPlace, id, _ := strings.Cut(rest, "-")
		c := Caught{ID: id, path: filepath.Join(filepath.Dir(stem), file.Name()), run: runAndPlace[:max(len(runAndPlace)-placeDigits, 0)]}
		if !isCaught || known[c.path] {
			continue
		}
		info, err := file.Info()
		if err == nil {
			c.At = info.ModTime()
			c.Data, err = os.ReadFile(c.path)
		}
		if name, isDatagrams := strings.CutPrefix(id, datagramsMark); isDatagrams {
			_ = json.Unmarshal(c.Data, &c.Datagrams) // a damaged file has none
			c.ID, c.Data = name, nil
		}
		if err == nil {
			all = append(all, c)
		}
	}
	return all
}
