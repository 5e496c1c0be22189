package livemap

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
)

// sentSuffix names the file of the crew's own messages. A line is a message, and replaces any earlier line with its key.
const sentSuffix = ".sent"

// loadMessages also reports whether some could not be read.
func (f *stateFile) loadMessages() (messages []message, damaged bool) {
	data, err := os.ReadFile(f.sent.name)
	damaged = err != nil && !errors.Is(err, fs.ErrNotExist)
	for line := range bytes.Lines(data) {
		var m message
		if _, right := checkSum(line); !right || json.Unmarshal(line, &m) != nil || len(m.Parts) == 0 {
			damaged = damaged || !isCutShort(line)
		} else if at := slices.IndexFunc(messages, func(old message) bool { return old.Key == m.Key }); at >= 0 {
			messages[at] = m
		} else {
			messages = append(messages, m)
		}
	}
	return withoutOldest(messages), damaged
}

func (f *stateFile) saveMessages(all []message, changed message) (err error) {
	if err := f.saveAlerts(); err != nil { // which takes the lock, and makes the file without which this one is not read
		f.sent.sound = false
		return err
	}
	holds := 0
	for _, m := range all {
		for _, p := range m.Parts {
			holds += 2*len(p.Body) + len(m.Text) + entryBytes
		}
	}
	whole := !f.sent.canGrow(holds)
	if !whole {
		all = []message{changed}
	}
	var lines []byte
	for _, m := range all {
		if lines, err = appendLine(lines, m); err != nil {
			return err
		}
	}
	return f.sent.write(lines, whole)
}
