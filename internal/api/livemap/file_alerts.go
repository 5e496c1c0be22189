package livemap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/vfs"
)

// The node cannot give a dismissal back, and an order must show before the node has started. So alerts do not
// wait for the picture: they have a file of their own, which is saved at each dismissal and every alertsGap.
const (
	alertsSuffix = ".alerts"
	alertsGap    = 500 * time.Millisecond
)

// alertRecord is a line of that file. A save is a cursor, a line for each alert, and its version.
type alertRecord struct {
	// Cursor is the furthest that the map had read.
	Cursor  *string       `json:"cursor,omitzero"`
	Alert   *alert        `json:"alert,omitzero"`
	Version *boardVersion `json:"version,omitzero"`
	// These come with Version.
	Member       string `json:"member,omitzero"`
	HasForgotten bool   `json:"forgotten,omitzero"`
}

// boardVersion let an earlier release's map tell whether the saved alerts were those that went with it.
type boardVersion struct {
	Rewinds uint64 `json:"rewinds,omitzero"`
	Changes uint64 `json:"changes"`
}

// loadAlerts takes any earlier release's map. What is damaged comes again from the picture.
func (f *stateFile) loadAlerts(old *savedMap) {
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
			f.furthest = *r.Cursor
		case r.Alert != nil:
			b.put(convertAlert(*r.Alert, line))
		case r.Version != nil:
			saved, b.member, b.hasForgotten, cutShort = *r.Version, r.Member, r.HasForgotten, false
		}
	}
	b.changed = map[string]bool{}
	f.alerts.bytes, f.alerts.sound = len(data), err == nil && !cutShort && !damaged && f.lock != nil
	if a.noteSite(cursorOf(f.furthest)); damaged {
		log.Printf("%s is damaged, so some urgent updates may have to be dismissed again", f.alerts.name)
	}
	if old != nil {
		old.lacksAlerts = damaged || saved.Changes < old.Board.Changes || old.Seq > 0 && saved.Rewinds != old.Board.Rewinds
	}
}

// importAlerts gives the picture the alerts that it lacks, as after a crash or an upgrade, so that they can end and their branch is noticed.
func (a *atlas) importAlerts(furthest string) {
	for _, one := range a.board.alerts {
		w := a.wordAt(one.mark, one.tenure)
		w.Kind, w.UID, w.Urgent, w.Sender, w.Time, w.Body = picture.Message, cmp.Or(one.UID, one.Key), true, one.Sender, cmp.Or(w.Time, one.Time), []byte(one.Text)
		if uid, isAlarm := strings.CutPrefix(strings.TrimPrefix(one.Key, astrayKey), alarmKey); isAlarm {
			uid, to, isAddressed := strings.Cut(uid, "\nto ")
			if w.Kind, w.UID = picture.Alarm, strings.TrimSuffix(uid, "\nbreach"); w.UID != uid {
				w.Kind = picture.Breach
			}
			if isAddressed {
				w.To = strings.Split(to, ",")
			}
			if one.IsEnd {
				w.Kind = picture.Cancellation
			}
		}
		if one.Astray == withdrawn {
			w.Footing = picture.Void
		} else if w.Recovered {
			w.Cursor = cmp.Or(cursorOf(a.cursorAt(one.Carrier)), w.Cursor)
			w.Cursor.Seq = one.Seq
		}
		isIt := func(held picture.Said) bool { return held.Name == one.Name }
		if !one.Dropped && (one.Place != place{} || one.isHeard()) && !slices.ContainsFunc(a.picture.Look(w.Key()).Words, isIt) {
			w.HadEnded, w.ForOthers = one.hasEnded(), one.ForOthers
			a.picture.Import(append(valueOf(w), w)...)
		}
	}
	// Reading on from there tells whether the stream has left them meanwhile.
	if _, seq := a.position(); seqOf(furthest) > seq {
		a.picture.Skip(furthest, false)
	}
}

func (f *stateFile) saveAlerts() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lock == nil {
		if f.lock, err = vfs.Lock(f.name + ".lock"); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		f.atlas.picture.Keep(f.name+pictureSuffix, tell)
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
	return f.alerts.room.lend(func() error { return writeSynced(f.name, os.O_CREATE, nil, 0) }) // alerts with no map beside them are not read
}

func (a *atlas) unsavedAlerts(file *journal) (records []alertRecord, whole bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	b := &a.board
	keys := maps.Keys(b.changed)
	if whole = b.changed == nil || !file.canGrow(2*b.bytes); whole {
		keys = maps.Keys(b.alerts)
	} else if len(b.changed) == 0 {
		return nil, false
	}
	furthest, _ := a.position()
	if tips := a.picture.TipsRead(); len(tips) > 0 {
		furthest = tips[len(tips)-1].String()
	}
	records = []alertRecord{{Cursor: &furthest}}
	for key := range keys {
		records = append(records, alertRecord{Alert: new(b.alerts[key])})
	}
	b.changed = map[string]bool{}
	return append(records, alertRecord{Version: &boardVersion{Changes: b.version}, Member: b.member, HasForgotten: b.hasForgotten}), whole
}
