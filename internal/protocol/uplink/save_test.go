package uplink

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// These send from the post, which always has a way to itself.

type hungDisk struct{}

func (hungDisk) Run(func() error, func(time.Duration, error)) {}

func (r *rig) wakeBetween(from, to time.Duration) {
	for now := from; now < to; now += reviewGap {
		r.Wake(now)
	}
}

func TestAnSOSThatCannotBeSavedLeavesFromMemory(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		r, answer := newRig(t, 0), errors.New("none")
		if r.config.FS.(*vfs.Sim).SetCapacity(1); hangs {
			r.config.Disk = hungDisk{}
		}
		r.Send(0, Report{Urgent: true}, func(_ Entry, err error) { answer = err })
		if r.wakeBetween(0, 20*time.Second); len(r.offers) != 1 || !errors.Is(answer, ErrInDoubt) {
			t.Errorf("it was offered %d times, and the answer is %v", len(r.offers), answer)
		}
		r.config.FS.(*vfs.Sim).SetCapacity(0)
		r.wakeBetween(20*time.Second, 22*time.Second)
		if waiting, _ := New(0, r.config).Waiting(); !hangs && len(waiting) != 1 {
			t.Error("it was not saved once there was room")
		}
	}
}

func TestSavedReportsLeaveADiskThatHangs(t *testing.T) {
	r := newRig(t, 0)
	err := errors.Join(r.send(Report{Subject: "at"}), r.send(Report{}))
	r.config.Disk = hungDisk{}
	if r.wakeBetween(0, 20*time.Second); err != nil || len(r.offers) != 2 {
		t.Errorf("%d have left; %v", len(r.offers), err)
	}
}

func TestAReportIsSentHoweverLongItsFileCouldNotBeRead(t *testing.T) {
	r := newRig(t, 0)
	err := r.send(Report{Urgent: true})
	card := &badCard{FS: r.config.FS, unreadable: filePrefix}
	r.config.FS = card
	r.Uplink = New(0, r.config)
	if r.wakeBetween(0, 2*time.Minute); err != nil || len(r.Lost()) != 1 {
		t.Fatalf("it tells of %v; %v", r.Lost(), err)
	}
	card.unreadable = ""
	if r.wakeBetween(2*time.Minute, 3*time.Minute); len(r.offers) != 1 || len(r.Lost()) > 0 {
		t.Errorf("it was offered %d times, and %v are lost", len(r.offers), r.Lost())
	}
}

type longStream struct{ *rig }

func (longStream) MarkedPackets() uint64 { return 100 }

func TestTheRetryOfALostReportClaimsNotToBeNew(t *testing.T) {
	r, report := newRig(t, 2), Report{Key: "k"}
	err := errors.Join(r.send(report), r.config.FS.Remove(fmt.Sprintf(fileName, 1)))
	r.config.Stream = longStream{r}
	r.Uplink = New(0, r.config)
	if err = errors.Join(err, r.send(report)); err != nil || r.custody.queues[0].reports[0].since != 0 {
		t.Errorf("a post that lacks history would publish it again; %v", err)
	}
}
