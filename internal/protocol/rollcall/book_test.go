package rollcall

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

type instantDisk struct{ ledger.Disk }

func (instantDisk) Run(work func() error, done func(time.Duration, error)) { done(0, work()) }

func TestABookThatWouldNotOpenIsReadSoonAfterItsDiskRecovers(t *testing.T) {
	disk, order := vfs.NewSim(0), packet.Origin{Seq: 7}
	config := &Config{FS: disk, Disk: instantDisk{}}
	saved := book{Config: config, entries: []entry{{Name: order, State: Acknowledged}}, unsaved: true}
	saved.wake(0)

	disk.SetOpenFault(func(string) error { return errors.New("too many open files") })
	b := book{Config: config}
	if b.wake(0); b.state(order) != Missing {
		t.Fatal("the book opened")
	}
	disk.SetOpenFault(nil)
	if b.wake(time.Second); b.state(order) != Acknowledged {
		t.Errorf("a second later the order is %v", b.state(order))
	}
}
