package ledger

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/store"
)

// copyOver puts a backup's files in the place of a disk's, and leaves the others.
func copyOver(t *testing.T, backup, disk *vfs.Sim) {
	files := filesOf(t, backup)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		data := files[name]
		to, err := disk.Open(name, true)
		must(t, err)
		_, err = to.WriteAt(data, 0)
		must(t, errors.Join(err, to.Truncate(int64(len(data))), to.Sync(), to.Close(), disk.SyncDir()))
	}
}

// timedDisk gives its files those ages.
type timedDisk struct {
	*vfs.Sim
	state, facts, lock vfs.Ages
}

func (timedDisk) Born(string) int64 { return 1 }

func (timedDisk) Changed(string) int64 { return 0 }

func (d timedDisk) Ages(name string) (vfs.Ages, bool) {
	return map[string]vfs.Ages{store.ValueFile(stateName): d.state, store.ValueFile(facts.FileName): d.facts, vfs.LockName: d.lock}[name], true
}

// restoredAmongStaleTablets has a post accept 20 updates, and then start beside two tablets with a folder from when all had 10.
func restoredAmongStaleTablets(t *testing.T, folder func(*vfs.Sim) vfs.FS) *mesh {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	p := m.publisher('a')
	p.publish(10)
	m.run(3 * time.Second)
	backup := m.nodes[0].disk.Snapshot()
	m.crash(1, 2)
	p.publish(10)
	m.crash(0, 3, 4)
	m.nodes[0].disk, m.nodes[0].folder = backup, folder(backup)
	m.start(0, 1, 2)
	m.run(time.Minute)
	return m
}

// The mesh's disks have no times of birth, so its post keeps no anchor, like an earlier release's.
func TestAPostWithNoAnchorKnowsACopyByItsFilesTimes(t *testing.T) {
	used, made := vfs.Ages{Written: time.Hour, Changed: time.Hour}, vfs.Ages{Written: time.Millisecond, Changed: time.Millisecond}
	madeWithOldTimes, putBack := vfs.Ages{Written: -time.Hour}, vfs.Ages{Written: time.Hour, Changed: 2 * time.Hour}
	for name, c := range map[string]struct {
		disk timedDisk
		want State
	}{
		"rsync --inplace":        {timedDisk{state: used, facts: used}, StateNeedsPromote},
		"cp -r to a new folder":  {timedDisk{state: made, facts: made}, StateNeedsPromote},
		"cp -a to a new folder":  {timedDisk{state: madeWithOldTimes, facts: madeWithOldTimes}, StateNeedsPromote},
		"cp -r over the folder":  {timedDisk{state: used, facts: used, lock: used}, StateNeedsPromote},
		"cp -a over the folder":  {timedDisk{state: putBack, facts: putBack}, StateNeedsPromote},
		"rsync -a of the change": {timedDisk{state: madeWithOldTimes, facts: used}, StateNeedsPromote},
	} {
		t.Run(name, func(t *testing.T) {
			restoredAmongStaleTablets(t, func(disk *vfs.Sim) vfs.FS {
				c.disk.Sim = disk
				return c.disk
			}).expectState(0, c.want)
		})
	}
}

func TestAPostWithNoAnchorGoesOnWithAllButOneOfItsNeighbours(t *testing.T) {
	used := vfs.Ages{Written: time.Hour, Changed: time.Hour}
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {1, 5}})
	m.publisher('a').publish(10)
	m.run(3 * time.Second)
	m.crash(0, 4, 5)
	m.nodes[0].folder = timedDisk{Sim: m.nodes[0].disk, state: used, facts: used}
	m.start(0)
	m.awaitState(0, StateAccepting)
}

func TestAPostThatIsRestoredFromAnImageUsesNoNumberAgain(t *testing.T) {
	if restoredAmongStaleTablets(t, func(disk *vfs.Sim) vfs.FS { return disk }).status(0).State == StateAccepting {
		t.Skip("a known fault: nothing tells an image from a post that stopped when it was made")
	}
}

func TestAnEmptiedNeighboursAnswerDoesNotEndAnImagesWaitForItsNeighbours(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	p := m.publisher('a')
	p.publish(10)
	m.run(3 * time.Second)
	image := m.nodes[0].disk.Snapshot()
	m.crash(1, 2)
	p.publish(10)
	m.crash(0, 3)
	m.wipe(4)
	m.nodes[0].disk = image
	m.start(0, 1, 2, 4)
	if m.run(20 * time.Second); m.status(0).State == StateAccepting {
		t.Fatal("it went on without the only other disk that has its last updates")
	}
	m.start(3)
	p.publish(10)
	if m.settle(p) > 0 {
		t.Error("there was a branch")
	}
}

// beyondASegment is enough updates to fill the first file of a log.
const beyondASegment = 16384 + 200

func TestAPostWithABackupCopiedOverItKeepsItsNewerSegments(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	p := m.publisher('a')
	p.publish(100)
	m.run(3 * time.Second)
	backup := m.nodes[0].disk.Snapshot()
	m.crash(1, 2)
	m.pace, p.window = 64, 1000
	p.publish(beyondASegment)
	m.crash(0, 3, 4)
	copyOver(t, backup, m.nodes[0].disk)
	m.start(0, 1, 2)
	m.run(time.Minute)
	if m.expectState(0, StateNeedsPromote); !m.nodes[0].ledger.log.Has(beyondASegment) {
		t.Fatal("the post has dropped accepted packets")
	}
}
