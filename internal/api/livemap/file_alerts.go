package livemap

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"time"

	"tidecast/internal/base/vfs"
)

// The node cannot give a dismissal back, and an order must show before the node has started. So alerts do not
// wait for the features: they have a file of their own, which is saved at each dismissal and every alertsGap.
const (
	alertsSuffix = ".alerts"
	alertsGap    = 500 * time.Millisecond
)

// alertRecord is a line of that file. A save is its cursor, a line for each alert, and its version.
type alertRecord struct {
	Cursor  *string       `json:"cursor,omitzero"`
	Alert   *alert        `json:"alert,omitzero"`
	Version *boardVersion `json:"version,omitzero"`
	Member  string        `json:"member,omitzero"` // which comes with Version
}

// loadAlerts takes the version that the features were saved with.
func (f *stateFile) loadAlerts(wanted boardVersion) {
	data, err := os.ReadFile(f.alerts.name)
	a, b := f.atlas, &f.atlas.board
	damaged, cutShort, saved := err != nil && !errors.Is(err, fs.ErrNotExist), false, boardVersion{}
	for line := range bytes.Lines(data) {
		var r alertRecord
		_, right := checkSum(line)
		switch cutShort = true; {
		case !right || json.Unmarshal(line, &r) != nil:
			damaged = damaged || !isCutShort(line)
		case r.Cursor != nil:
			b.cursor = *r.Cursor
		case r.Alert != nil:
			b.put(convertAlert(*r.Alert, line))
		case r.Version != nil:
			saved, b.member, cutShort = *r.Version, r.Member, false
		}
	}
	b.version, b.changed = saved, map[string]bool{}
	f.alerts.bytes, f.alerts.sound = len(data), err == nil && !cutShort && f.lock != nil
	if damaged = damaged || saved.Changes < wanted.Changes; damaged {
		log.Printf("%s is damaged: reading the stream again, so some urgent updates may have to be dismissed again", f.alerts.name)
	}
	if damaged || a.state.Seq > 0 && saved.Rewinds != wanted.Rewinds {
		cursor, _ := a.position()
		a.readAgain(cursor)
		b.strand("0")
	} else if seqOf(b.cursor) > a.state.Seq {
		// Reading on from the alerts' cursor tells whether the stream has left them meanwhile.
		a.skipTo(b.cursor, false)
	}
}

func (f *stateFile) saveAlerts() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lock == nil {
		if f.lock, err = vfs.Lock(f.name + ".lock"); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	records, whole := f.atlas.unsavedAlerts(&f.alerts)
	var lines []byte
	for _, r := range records {
		if lines, err = appendLine(lines, r); err != nil {
			f.alerts.sound = false
			return err
		}
	}
	if lines == nil {
		return nil
	}
	if err := f.alerts.write(lines, whole); err != nil || !whole {
		return err
	}
	return writeSynced(f.name, os.O_CREATE, nil) // alerts with no map beside them are not read
}

func (a *atlas) unsavedAlerts(file *journal) (records []alertRecord, whole bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := &a.board
	keys := maps.Keys(b.changed)
	if whole = b.changed == nil || !file.canGrow(2*b.bytes); whole {
		keys = maps.Keys(b.alerts)
	} else if len(b.changed) == 0 {
		return nil, false
	}
	records = []alertRecord{{Cursor: new(b.cursor)}}
	for key := range keys {
		records = append(records, alertRecord{Alert: new(b.alerts[key])})
	}
	b.changed = map[string]bool{}
	return append(records, alertRecord{Version: new(b.version), Member: b.member}), whole
}
