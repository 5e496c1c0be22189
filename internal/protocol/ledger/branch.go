package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// branchPrefix starts the names of the files of a branch's log.
const branchPrefix = "stranded-%d-%016x-"

// branch is the marked part of a history that the stream has left. The node keeps it in a log of its
// own until the post says that its updates have been accepted again.
type branch struct {
	term TermID
	log  *store.Log
}

func (l *Ledger) openBranches(now time.Duration) error {
	names, err := l.folder.List()
	for _, name := range names {
		var term TermID
		if _, scanErr := fmt.Sscanf(name, branchPrefix, &term.Count, &term.Nonce); scanErr == nil && err == nil {
			_, err = l.openBranch(now, term)
		}
	}
	return err
}

func (l *Ledger) branchFolder(term TermID) vfs.FS {
	return vfs.Prefixed(l.folder, fmt.Sprintf(branchPrefix, term.Count, term.Nonce))
}

func (l *Ledger) findBranch(term TermID) *branch {
	for _, b := range l.branches {
		if b.term == term {
			return b
		}
	}
	return nil
}

func (l *Ledger) openBranch(now time.Duration, term TermID) (*branch, error) {
	if b := l.findBranch(term); b != nil {
		return b, nil
	}
	log, err := l.openLog(now, l.branchFolder(term))
	if err != nil {
		return nil, err
	}
	b := &branch{term, log}
	l.branches = append(l.branches, b)
	return b, nil
}

// supplyBranch sends the post what it calls for of a branch, and reports whether this node had it all.
func (l *Ledger) supplyBranch() bool {
	c := &l.call
	b := l.findBranch(c.Branch)
	if b == nil {
		return false
	}
	all := true
	for i := range uint64(packet.BlockSize) {
		if !c.skip.wants(i) {
			continue
		}
		raw := b.log.Read(c.Start+i, l.scratch[:0])
		if all = all && raw != nil; raw != nil {
			l.passUp(c.Start+i, message.Encode(message.Piece{Branch: b.term, Number: c.Start + i}, raw), control.Now)
		}
	}
	return all
}

func (l *Ledger) dropSettledBranches() {
	if l.salvage != nil {
		return
	}
	l.branches = slices.DeleteFunc(l.branches, func(b *branch) bool {
		for from, held := b.log.NextHeld(0); held; from, held = b.log.NextHeld(b.log.Missing(from)) {
			if !l.facts.settled.cover(stretch{b.term, from, b.log.Missing(from)}) {
				return false
			}
		}
		folder := l.branchFolder(b.term)
		err := b.log.Close()
		// Files that a failure leaves behind are dropped again at the next start.
		l.disk.Run(func() error { return errors.Join(err, removeAll(folder)) }, func(time.Duration, error) {})
		return true
	})
}

func removeAll(folder vfs.FS) error {
	names, err := folder.List()
	for _, name := range names {
		err = errors.Join(err, folder.Remove(name))
	}
	return err
}
