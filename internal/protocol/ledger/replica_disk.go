package ledger

import (
	"cmp"
	"errors"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

const (
	// filesGap is how often the state files are read back. That also shows an idle node that its disk has died.
	filesGap = 10 * time.Second
	// unreadPatience is how long after a start a node waits to read which history its log is of. It then sets the log aside as a branch.
	unreadPatience = 15 * time.Second
)

var errInMemory = errors.New("the node's folder is in memory, which a reboot wipes, so it is not one of the three disks; " +
	"move it to a disk, or for a trial set " + vfs.InMemoryVariable + "=1")

// openLog opens the node's own log, or a branch's.
func (l *replica) openLog(now time.Duration, folder vfs.FS) (*store.Log, error) {
	return store.Open(now, l.logConfig(folder))
}

// openFailingLog opens files that have failed to read. A folder that is only being looked at has no later chance, and reads them now.
func (l *replica) openFailingLog(now time.Duration, folder vfs.FS) (*store.Log, error) {
	config := l.logConfig(folder)
	config.Failing = l.outbox != nil
	return store.Open(now, config)
}

func (l *replica) logConfig(folder vfs.FS) store.Config {
	config := store.Config{
		FS: folder, Disk: l.disk, Site: l.me.Site, MaxPacket: l.capacity + packet.MaxOverhead, SegmentPackets: l.segmentPackets,
		Vouch: l.signedWithin, Written: l.digests.Written, Newest: l.keys.Levels.Newest, Clock: l.disk,
	}
	if folder == l.folder {
		config.Belongs, config.Awaits, config.Hurried = l.InHistory, l.logAwaits, l.outbox != nil
	}
	return config
}

// signedWithin is the part of a run that is as a post signed it, in whichever history. The run may begin inside a batch.
func (l *replica) signedWithin(start uint64, run [][]byte) store.Span {
	var term TermID
	for _, raw := range run {
		if p, err := packet.Parse(raw); err == nil && p.Signed && l.terms.Find(p.Term) != nil {
			term = p.Term
		}
	}
	for i := 0; i < len(run) && !term.IsZero(); i++ {
		if from := start + uint64(i); i == 0 || packet.IsSigned(run[i-1]) {
			if good := l.verified(term, from, run[i:]); len(good) > 0 {
				return store.Span{From: from, To: from + uint64(len(good))}
			}
		}
	}
	return store.Span{}
}

// InHistory reports whether a packet may be the log's nth. A node that is in no term has yet to sort its log out.
func (l *replica) InHistory(n uint64, raw []byte) bool {
	p, err := packet.Parse(raw)
	return l.term == nil || err != nil || p.Term == l.term.AtPacket(n).ID()
}

// CheckFiles saves the state and the facts again if their files have been deleted, cut or damaged. It is due before a stop too.
func (l *Ledger) CheckFiles(now time.Duration) {
	l.filesAt = now + filesGap
	if l.noteAligned(now); l.state.aligned != l.state.Aligned {
		l.saveState(nil)
	}
	l.state.value.Check(l.noteStateSaved)
	l.facts.CheckFiles(host{l}.Learn)
	if l.indexer != nil {
		l.indexer.CheckManifest()
	}
	l.rereadState()
	l.recallRecord()
	l.forgetDoubts()
	l.sweepDigests()
}

// SaveFailure says why the disk may lack some of what the node has delivered, or is nil.
func (l *replica) SaveFailure() error { return cmp.Or(l.log.Err(), l.state.err, l.facts.Err()) }

// diskTrouble says why the disk is not taking writes, or will not keep them, or is nil.
func (l *replica) diskTrouble() error {
	if l.inMemory {
		return errInMemory
	}
	return cmp.Or(l.disk.err(), l.SaveFailure())
}
