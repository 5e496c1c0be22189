package livemap

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"regexp"
	"sync"
	"syscall"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/clock"
)

const (
	// Saves are saveGap apart, or as much more as keeps them to saveRate bytes a second. A late save loses
	// nothing, since the node still has the updates.
	saveGap     = 2 * time.Second
	saveRate    = 50_000
	largestFile = 8 * mostBytes
	fileFormat  = 6
	// clockGap is how often the post's time is saved while only that changes, and something is yet to expire.
	clockGap = 10 * time.Second
)

var (
	errNotAMap = errors.New("it is not a saved map")
	errNewer   = errors.New("a newer version of this program saved it")
	errDamaged = errors.New("a record is damaged")
)

// record is a line of the file: the first has the whole map, and each later one what changed since.
type record struct {
	state
	// Saved lets the post's time go on while the map is stopped, if anything goes by that.
	Saved clock.Moment `json:"saved,omitzero"`
	// Board is that of the alerts, which were saved first.
	Board  boardVersion `json:"board"`
	Format int          `json:"format"`
}

// stateFile keeps an atlas on disk: its features in one journal, and its alerts in another.
type stateFile struct {
	journal
	atlas *atlas
	// edition and revision are what the file holds.
	edition  string
	revision uint64
	reached  time.Time // by the post's clock

	// sent belongs to the outbox, which starts with the messages that it had.
	sent        journal
	messages    []message
	sentDamaged bool

	mu     sync.Mutex // for what follows
	alerts journal
	// lock is nil while another program has the files. This one then shows its map, and saves nothing.
	lock io.Closer
}

func openState(name string) (*stateFile, error) {
	f := &stateFile{journal: journal{name: name}, alerts: journal{name: name + alertsSuffix}, sent: journal{name: name + sentSuffix}, atlas: newAtlas()}
	f.lock, _ = vfs.Lock(name + ".lock") // the first save tries again, and tells why it cannot
	last, err := f.load()
	if errors.Is(err, errDamaged) {
		log.Printf("%s cannot be read (%v): keeping it as %[1]s.damaged, and drawing the map again", name, err)
		if err = nil; f.lock != nil && os.Rename(name, name+".damaged") == nil {
			_ = writeSynced(name, os.O_CREATE, nil) // a save tells of any trouble with the disk
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // whoever removed it wants a new map, with no old alerts or messages
		if f.lock != nil {
			_ = os.Remove(f.sent.name) // there is seldom one
		}
		return f, nil
	} else if err != nil {
		f.close()
		return nil, fmt.Errorf("%s: %w; remove it to draw the map from the start", name, err)
	}
	if last.Format >= firstSummedFormat || f.atlas.state.Seq == 0 {
		f.loadAlerts(last.Board)
	}
	f.messages, f.sentDamaged = f.loadMessages()
	return f, nil
}

func (f *stateFile) close() {
	if f.lock != nil {
		_ = f.lock.Close() // the system drops it in any case
		f.lock = nil
	}
}

// load returns the last record that it could read.
func (f *stateFile) load() (last record, err error) {
	if info, err := os.Stat(f.name); err != nil {
		return last, err
	} else if !info.Mode().IsRegular() || info.Size() > largestFile && !f.looksLikeAMap(nil) {
		return last, errNotAMap
	} else if info.Size() > largestFile {
		return last, fmt.Errorf("%w, since no map has %d bytes", errDamaged, info.Size())
	}
	data, err := os.ReadFile(f.name)
	if errors.Is(err, syscall.EIO) {
		return last, fmt.Errorf("%w: %w", errDamaged, err)
	} else if err != nil {
		return last, err
	}
	for line := range bytes.Lines(data) {
		r, err := parseRecord(line)
		switch {
		case err == nil:
			f.atlas.restore(r)
			last, f.bytes = r.record, f.bytes+len(line)
			continue
		case errors.Is(err, errNewer), f.bytes == 0 && f.looksLikeAMap(data):
			return last, err
		case f.bytes == 0: // saving would overwrite a file that was named by mistake
			return last, errNotAMap
		case !isCutShort(line):
			log.Printf("%s: %v; reading the stream again from update %d", f.name, err, last.Seq+1)
		}
		return last, nil // the node has the updates of the rest
	}
	f.edition, f.revision, f.sound = f.atlas.edition, f.atlas.revision, last.Format == fileFormat && f.lock != nil
	return last, nil
}

func (a *atlas) restore(r savedRecord) {
	saved := r.Features
	r.Features = a.state.Features
	a.state = r.state
	a.judge.Clock = r.Clock
	a.judge.Clock.Resume(r.Saved.Age())
	for key, e := range saved {
		if key, e, kept := a.convertEntry(&r, key, e); kept {
			e.Unsure = e.Report != nil && isCrewsSubject(key)
			a.put(key, e)
		}
	}
	if r.Alerts != nil {
		a.board = r.board()
	}
}

func parseRecord(line []byte) (r savedRecord, err error) {
	summed, right := checkSum(line)
	switch err := json.Unmarshal(line, &r); {
	case summed && !right:
	case r.Format > fileFormat:
		return r, errNewer
	case err == nil && r.Features != nil && (right || r.Format < firstSummedFormat):
		return r, nil
	}
	return r, errDamaged
}

var recordEnd = regexp.MustCompile(`},"format":(2}|\d+` + sumOpening + `)`)

// looksLikeAMap also knows one that has lost its first sector, or all of them.
func (f *stateFile) looksLikeAMap(data []byte) bool {
	_, noAlerts := os.Stat(f.alerts.name)
	return noAlerts == nil || bytes.HasPrefix(data, []byte(`{"cursor":`)) || bytes.HasPrefix(data, make([]byte, 32)) || recordEnd.Match(data)
}

// save adds the changes to the file, or replaces it whole. It returns how long to wait for the next.
func (f *stateFile) save() (wait time.Duration, err error) {
	edition := f.edition
	if !f.canGrow(f.atlas.size()) {
		edition = ""
	}
	c := f.atlas.changes(edition, f.revision)
	// The cursor must never be saved beyond an alert that is not.
	if err := f.saveAlerts(); err != nil || f.sound && c.Revision == f.revision && (!c.ticks || c.Clock.Reached.Sub(f.reached) < clockGap) {
		return saveGap, err
	}
	r := record{state: c.state, Board: c.board, Format: fileFormat}
	if c.ticks || c.hasCrews {
		r.Saved = clock.ThisMoment()
	}
	line, err := appendLine(nil, r)
	if err == nil {
		err = f.write(line, c.Whole)
	}
	if err == nil {
		f.edition, f.revision, f.reached = c.Edition, c.Revision, c.Clock.Reached
	}
	return max(saveGap, time.Duration(len(line))*time.Second/saveRate), err
}

// saveLast saves the post's time too, however little that has moved.
func (f *stateFile) saveLast() error {
	f.reached = time.Time{}
	_, err := f.save()
	return err
}
