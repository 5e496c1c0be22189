package rescue

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// countedFolder counts the reads of its files.
type countedFolder struct {
	vfs.FS
	reads *int
}

type countedFile struct {
	vfs.File
	reads *int
}

func (f countedFolder) Open(name string, create bool) (vfs.File, error) {
	file, err := f.FS.Open(name, create)
	return countedFile{file, f.reads}, err
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	*f.reads++
	return f.File.ReadAt(into, offset)
}

// A node's links wait while it takes a step.
func TestNoStepOfASweepReadsAllOverItsLot(t *testing.T) {
	longtest.Only(t)
	branch := branchOf(lotSize/8, 8)
	n := newHolder(t, branch)
	n.run(3 * time.Second)
	var reads, most int
	var err error
	n.branches[0].log, err = store.Open(n.now, store.Config{FS: countedFolder{n.branches[0].folder, &reads}, Disk: n, MaxPacket: capacity + packet.MaxOverhead})
	n.must(err)
	n.accept(branch.updates...)
	n.run(3 * time.Second)
	n.hearSettled(part(0, lotSize))
	for range 1000 {
		before := reads
		n.Wake(n.now)
		most = max(most, reads-before)
		for len(n.jobs) > 0 {
			job := n.jobs[0]
			n.jobs = n.jobs[1:]
			job()
		}
		n.now += tick
	}
	if n.expectHeld(); most > 2*step/packet.BlockSize {
		t.Errorf("one step made %d reads", most)
	}
}
