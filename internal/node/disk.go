package node

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/base/mailbox"
	"tidecast/internal/host/notice"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

type job struct {
	work func() error
	done func(now time.Duration, err error)
}

// disk is the ledger.Disk of a real node.
type disk struct {
	jobs *mailbox.Box[job]
	node *Node
}

var _ store.Clock = disk{}

func (d disk) Now() time.Duration { return d.node.now() }

func (d disk) Run(work func() error, done func(now time.Duration, err error)) {
	d.jobs.Put(job{work, done})
}

func (n *Node) serveDisk() {
	n.folder.Watch()
	for {
		select {
		case <-n.disk.jobs.Ready():
			n.runJobs()
		case <-n.life.Done():
			return
		}
	}
}

// runJobs reports whether there were any.
func (n *Node) runJobs() bool {
	jobs := n.disk.jobs.Take(nil)
	for _, j := range jobs {
		err := j.work()
		if !n.turn(func(now time.Duration) { j.done(now, err) }) {
			n.mu.Lock()
			j.done(n.now(), err)
			n.mu.Unlock()
		}
	}
	return len(jobs) > 0
}

// ErrUnsaved is in the error of a Close whose last saves have failed.
var ErrUnsaved = errors.New("its folder may lack updates that the node has delivered, so export another node for the record")

// closeLedger saves what the node holds. All that it has vouched for is synced already, and it would fetch the rest again.
// But a folder may never run again, and a failing disk may not take the word that it is short.
func (n *Node) closeLedger(log *ledger.Ledger) error {
	n.mu.Lock()
	log.NoteStop()
	log.SettleTold()
	log.SaveIndex(n.now())
	log.CheckFiles(n.now())
	log.Flush(n.now(), func(time.Duration, error) {})
	n.mu.Unlock()
	for n.runJobs() {
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	err, unsaved := log.SaveFailure(), notice.Notice{}
	if err != nil {
		err, unsaved = fmt.Errorf("%w: %w", ErrUnsaved, err), noticeOf(log)
	}
	_ = notice.Leave(n.dir, unsaved) // err says the same
	return errors.Join(err, log.Close(n.now()))
}
