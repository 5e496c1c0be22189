package daytwo

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

var quota = []string{"--quota=40MB"}

// stored is the node's log as its disk has it. A reader would be given what it has shed as well.
func (n *node) stored() *store.Reader {
	log, err := store.OpenReader(vfs.ReadFolder(filepath.Join(n.dir, "log")))
	n.must(err)
	return log
}

// Each tablet has room for four old segments and the newest two, so six old ones fit three times.
func TestSmallDisksKeepRoomAndThreeCopiesByDefault(t *testing.T) {
	longtest.Only(t)
	const size = 7 * segmentBytes
	s := newSite(t, 4)
	post, tablets := s.nodes[0], s.nodes[1:]
	for _, n := range tablets {
		n.insertDisk(size)
	}
	s.startLinked(4)
	scarce := func() uint64 {
		overview, err := post.Overview(s.ctx)
		s.must(err)
		return overview.Scarce
	}
	s.publish(8*segment - 100)
	for _, n := range tablets {
		n.await("its share", func(status tidecast.Status) bool { return status.HistoryMissing == 0 && status.LogBytes < size*9/10 })
	}
	copies := make([]int, s.published)
	for _, n := range s.nodes {
		n.expectAll(1)
		n.await("the disk to have it all", func(tidecast.Status) bool { return n.stored().Read(uint64(s.published-1), nil) != nil })
		log := n.stored()
		for number := range copies {
			if log.Read(uint64(number), nil) != nil {
				copies[number]++
			}
		}
	}
	for number, count := range copies {
		if count < 3 {
			t.Fatalf("packet %d is on %d disks", number, count)
		}
	}
	post.await("no warning", func(tidecast.Status) bool { return scarce() == 0 })

	s.publish(segment)
	post.await("a warning", func(tidecast.Status) bool { return scarce() > 0 })
	for _, n := range tablets {
		n.await("free room", func(status tidecast.Status) bool { return status.DiskTrouble == "" && status.LogBytes < size*9/10 })
	}
}

func TestHistoryCrossesTrimmedTabletsAndAFlippedBitStopsNothing(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, 4)
	post, late := s.nodes[0], s.nodes[3]
	s.startLinked(3, quota...)
	s.publish(52_000)
	began := time.Now()
	late.start(nil, s.nodes[2])
	late.expectAll(1)
	t.Logf("the late tablet had all after %v", time.Since(began).Round(100*time.Millisecond))

	flip := func(n *node) {
		file, err := os.OpenFile(filepath.Join(n.dir, "log", "000000000000.seg"), os.O_WRONLY, 0)
		s.must(err)
		_, err = file.WriteAt([]byte("!"), 100*1156+500)
		s.must(err)
		s.must(file.Close())
	}
	flip(late)
	late.expectAll(1)
	s.publish(100)

	late.stop()
	flip(post)
	if held := post.read(1); len(held) != s.published-1 || held[101] {
		t.Fatalf("the post has %d of %d updates", len(held), s.published)
	}
	s.publish(100)
	late.start(nil, s.nodes[2])
	post.await("its hole to be filled", func(status tidecast.Status) bool { return status.HistoryMissing == 0 })
	post.expectAll(1)
}

func TestATabletWhoseCardIsReadOnlyRelaysFromMemory(t *testing.T) {
	longtest.Only(t)
	s := newSite(t, 5)
	relay, beyond := s.nodes[3], s.nodes[4]
	relay.insertDisk(10 * segmentBytes)
	s.startLinked(4)
	s.publish(1000)
	relay.stop()
	s.must(unix.Mount("", relay.dir, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))

	relay.start(nil, s.nodes[2])
	beyond.start(nil, relay)
	s.publish(1000)
	relay.expectAll(1)
	for range 20 { // more than its memory holds
		s.publish(1000)
	}
	beyond.expectAll(1)
	relay.await("word of the trouble", func(status tidecast.Status) bool { return strings.Contains(status.DiskTrouble, "read-only") })

	s.must(unix.Mount("", relay.dir, "", unix.MS_REMOUNT, ""))
	relay.await("mending", func(status tidecast.Status) bool { return status.DiskTrouble == "" })
	relay.expectAll(1)
}

func TestAnEmptiedPostGoesOnFromWhatTrimmedTabletsHold(t *testing.T) {
	longtest.Only(t)
	const first = 2*segment + 1
	s := newSite(t, 3)
	post, tablets := s.nodes[0], s.nodes[1:]
	s.startLinked(3, quota...)
	s.publish(52_000)
	for _, n := range tablets {
		n.await("trimming", func(status tidecast.Status) bool { return status.LogBytes < 2*segmentBytes })
	}
	post.stop()
	s.must(os.RemoveAll(filepath.Join(post.dir, "log")))
	post.start(nil, tablets...)
	s.publish(100) // all have answered, so it needs no promotion
	for _, n := range s.nodes {
		if held := n.read(1); len(held) != s.published+1-first || !held[first] {
			t.Errorf("%s has %d of %d updates", n.dir, len(held), s.published)
		}
	}
}

func TestFreeSpaceIsThatOfTheLogsDisk(t *testing.T) {
	const size = 64 << 20
	s := newSite(t, 2)
	post := s.nodes[0]
	log := filepath.Join(post.dir, "log")
	s.must(os.MkdirAll(log, 0o700))
	if err := unix.Mount("card", log, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		t.Skip("cannot mount a disk:", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(log, unix.MNT_DETACH) })
	post.start(nil)
	if status, err := post.Status(s.ctx); err != nil || status.DiskFree == nil || *status.DiskFree > size {
		t.Errorf("the status is %+v, %v", status, err)
	}
}
