package livemap

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"sync"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/vfs"
)

// The file that --state names has only its format, so that an earlier release refuses it. Whoever removes it gets a new map.
const (
	fileFormat    = 7
	pictureSuffix = ".picture"
)

var (
	errNotAMap = errors.New("it is not a saved map")
	errNewer   = errors.New("a newer version of this program saved it")
	errDamaged = errors.New("a record is damaged")
)

// stateFile keeps an atlas on disk: its picture in one file, and its alerts in another.
type stateFile struct {
	journal
	atlas *atlas

	// sent belongs to the outbox, which starts with the messages that it had.
	sent        journal
	messages    []message
	sentDamaged bool

	mu     sync.Mutex // for what follows
	alerts journal
	// furthest is the cursor that the alerts were saved with.
	furthest string
	// lock is nil while another program has the files. This one then reads the stream for itself, and saves nothing.
	lock io.Closer
}

func tell(text string) { log.Print(text) }

func openState(name string) (*stateFile, error) {
	f := &stateFile{journal: journal{name: name}, alerts: journal{name: name + alertsSuffix}, sent: journal{name: name + sentSuffix}, atlas: newAtlas()}
	f.lock, _ = vfs.Lock(name + ".lock") // the first save tries again, and tells why it cannot
	old, err := f.load()
	if errors.Is(err, errDamaged) {
		log.Printf("%s cannot be read (%v): keeping it as %[1]s.damaged", name, err)
		if err = nil; f.lock != nil && os.Rename(name, name+".damaged") == nil {
			_ = writeSynced(name, os.O_CREATE, nil, 0) // a save tells of any trouble with the disk
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // whoever removed it wants a new map, with no old alerts or messages
		if f.lock != nil {
			for _, suffix := range []string{sentSuffix, alertsSuffix, pictureSuffix} {
				_ = os.Remove(name + suffix) // there is seldom one
			}
			f.atlas.picture.Keep(name+pictureSuffix, tell)
		}
		return f, nil
	}
	if err == nil && f.lock != nil {
		err = f.openPicture(old != nil)
	}
	if err != nil {
		f.close()
		return nil, fmt.Errorf("%s: %w; remove it to draw the map from the start", name, err)
	}
	if old == nil || old.Format >= firstSummedFormat || old.Seq == 0 {
		f.loadAlerts(old)
	}
	if old != nil {
		old.importInto(f.atlas)
	}
	f.atlas.importAlerts(f.furthest)
	f.messages, f.sentDamaged = f.loadMessages()
	return f, nil
}

// openPicture starts a new one beside an earlier release's map, which stays until all of it has been saved there.
func (f *stateFile) openPicture(isNew bool) (err error) {
	if isNew {
		f.atlas.picture.Keep(f.name+pictureSuffix, tell)
	} else if p, failure := picture.Open(f.name+pictureSuffix, tell); failure == nil {
		f.atlas = atlasOf(p)
	} else {
		return errNewer
	}
	return nil
}

func (f *stateFile) close() {
	if f.lock != nil {
		f.atlas.picture.Close()
		_ = f.lock.Close() // the system drops it in any case
		f.lock = nil
	}
}

// save returns how long to wait for the next.
func (f *stateFile) save() (wait time.Duration, err error) {
	if err := f.saveAlerts(); err != nil {
		return picture.SaveGap, err
	}
	if wait, err = f.atlas.picture.Save(); err == nil && !f.sound {
		err = f.write(withSum(fmt.Appendf(nil, `{"cursor":"","features":{},"format":%d`, fileFormat)), true)
	}
	return wait, err
}

// saveLast saves the post's time too, however little that has moved.
func (f *stateFile) saveLast() error {
	if _, err := f.save(); err != nil {
		return err
	}
	return f.atlas.picture.SaveLast()
}
