package rescue

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// retiredPrefix starts the names of a proven copy's files. It has the branch, and then the history that proved it.
	retiredPrefix = "recovered-%d-%016x-in-%d-%016x-%d-"
	// promiseFile is an empty file among a copy's. It is synced before the copy is promised.
	promiseFile = "promised"
	// roomGap is how often a growing log is measured against the shelf's Spare.
	roomGap = time.Second
)

// retired is the packets whose updates a sweep has found. They are neither claimed nor counted, but they are kept, as
// room.go says. The term that published them again may yet turn out to be a thief's, and then only their first
// signatures can tell them from what the thief made up.
type retired struct {
	copies []*provenCopy
	saving bool
	// promiseAt is when a promise that could not be saved may be tried again.
	promiseAt time.Duration
	// The room was last found to be enough at lookedAt, and is not looked at again before lookAt.
	lookedAt occasion
	lookAt   time.Duration
}

// provenCopy is packets of a branch whose updates are all in the first so many of another term's history.
type provenCopy struct {
	branch
	proof
	recalled bool // its packets are on their way back to the shelf
	// isPromised says that other holders may have let go of theirs on this node's word.
	isPromised bool
}

type proof struct {
	in      packet.Term
	packets uint64
}

// openRetired leaves out a copy that cannot be opened. Its files stay, and are tried again at the next start.
func (s *Shelf) openRetired(now time.Duration, names []string) {
	for _, name := range names {
		var term packet.Term
		var by proof
		if _, err := fmt.Sscanf(name, retiredPrefix, &term.Count, &term.Nonce, &by.in.Count, &by.in.Nonce, &by.packets); err == nil {
			if p, err := s.provenCopy(now, term, by); err == nil {
				p.isPromised = p.isPromised || strings.HasSuffix(name, promiseFile)
			}
		}
	}
}

func (s *Shelf) provenCopy(now time.Duration, term packet.Term, by proof) (*provenCopy, error) {
	if at := slices.IndexFunc(s.retired.copies, func(p *provenCopy) bool { return p.term == term && p.proof == by }); at >= 0 {
		return s.retired.copies[at], nil
	}
	if s.removing > 0 {
		return nil, errRemoving
	}
	folder := vfs.Prefixed(s.node.FS, fmt.Sprintf(retiredPrefix, term.Count, term.Nonce, by.in.Count, by.in.Nonce, by.packets))
	log, err := s.node.OpenLog(now, folder)
	if err != nil {
		return nil, err
	}
	p := &provenCopy{branch: branch{term, log, folder}, proof: by}
	s.retired.copies = append(s.retired.copies, p)
	return p, nil
}

// retire takes a step of what the sweep has proven off the shelf, once a copy of it is synced.
func (s *Shelf) retire(now time.Duration) {
	if s.retired.saving {
		return
	}
	w := &s.sweeper
	run := w.proven[0]
	run.To = min(run.To, run.From+step)
	done := func(now time.Duration, err error) {
		// A disk that takes neither the copy nor the log may need this very room.
		goesAnyway := err != nil && s.isFull() && s.mayDrop(now, run.Branch, stretch.Set{run}, s.term.ID())
		if s.retired.saving = false; err != nil && !goesAnyway || s.closed || !w.proven.Covers(run) { // the node may be in another term by now
			s.tendBy(now + diskRetry)
			return
		}
		if log := s.find(run.Branch); log != nil {
			s.release(now, log, s.shared(run.Branch, stretch.Limit), run)
		}
		w.proven = w.proven.Minus(stretch.Set{run})
		s.Claims.Review()
		s.tendBy(now)
	}
	if moving := s.node.Log.Bytes(run.To - run.From); s.retiredBytes()+moving > s.node.Allowance(s.Spare()+moving) && s.mayDrop(now, run.Branch, stretch.Set{run}, s.term.Term) {
		done(now, nil)
		return
	}
	p, err := s.provenCopy(now, run.Branch, proof{s.term.Term, w.packets})
	if err != nil && !errors.Is(err, errRemoving) {
		done(now, err)
		return
	} else if err != nil || p.recalled {
		s.tendBy(now + diskRetry)
		return
	}
	for n := run.From; n < run.To; n++ {
		if raw := s.Read(run.Branch, n); raw != nil {
			p.log.Put(now, n, raw)
		}
	}
	s.retired.saving = true
	p.log.Sync(now, done)
}

// mayDrop reports that a proven copy is not the last that could tell a branch's updates from a thief's: the post that made them
// has promised to keep those very packets, or has itself published them again. That post gives up its own only once its disk
// takes nothing more, and only if it has not promised them.
func (s *Shelf) mayDrop(now time.Duration, branch packet.Term, packets stretch.Set, provedIn packet.Term) bool {
	maker, prover := s.node.Terms.Find(branch).Leader(), s.node.Terms.Find(provedIn).Leader()
	switch {
	case prover == maker || prover == s.node.Me:
		return true
	case maker == s.node.Me:
		return s.isFull() && len(packets.Within(s.promised())) == 0
	}
	shared := stretch.Set{{Branch: branch, To: s.shared(branch, stretch.Limit)}}
	return len(packets.Minus(shared).Minus(s.node.KeptBy(now, maker))) == 0
}

// Promise lists the packets of the node's own branches that it will keep for good. It adds to them only while it has room.
func (s *Shelf) Promise(now time.Duration) stretch.Set {
	for _, p := range s.retired.copies {
		if !p.isPromised && !p.recalled && now >= s.retired.promiseAt && s.isOwn(p.term) && s.isSwept() && !s.retired.saving && s.Spare() <= s.node.Allowance(s.Spare()) {
			s.savePromise(p)
		}
	}
	return s.promised()
}

func (s *Shelf) savePromise(p *provenCopy) {
	s.retired.saving = true
	s.node.Disk.Run(func() error {
		file, err := p.folder.Open(promiseFile, true)
		if err != nil {
			return err
		}
		return errors.Join(file.Close(), p.folder.SyncDir())
	}, func(now time.Duration, err error) {
		p.isPromised, s.retired.saving = err == nil, false
		if s.tendBy(now); err != nil {
			s.retired.promiseAt = now + diskRetry
		}
	})
}

func (s *Shelf) promised() stretch.Set {
	var all []stretch.Stretch
	for _, p := range s.retired.copies {
		if p.isPromised && s.isOwn(p.term) {
			all = append(all, stretch.Of(p.term, p.log.SyncedRuns, stretch.Limit)...)
		}
	}
	return stretch.Join(all)
}

func (s *Shelf) isOwn(id packet.Term) bool {
	term := s.node.Terms.Find(id)
	return term != nil && term.Holder == s.node.Me
}

// isUndone reports that some of a proof has left the node's history, and is withheld. One that is merely stranded
// is recovered in its turn, with the cursors under which it accepted any retries.
func (s *Shelf) isUndone(by proof) bool {
	end, shared := by.packets, s.shared(by.in, by.packets)
	for term := range s.node.Terms.Find(by.in).Line {
		if end > max(shared, term.First) && s.node.Terms.Withholds(by.in, end-1) {
			return true
		}
		end = min(end, term.First)
	}
	return false
}

// recall shelves again each copy whose proof is undone.
func (s *Shelf) recall(now time.Duration) {
	for _, p := range s.retired.copies {
		if s.term != nil && !p.recalled && !s.retired.saving && s.isUndone(p.proof) {
			p.recalled = true
			s.salvages = append(s.salvages, &salvage{term: p.term, tail: p.log.Detach(now, 0, 0)})
			s.Claims.Review()
			s.tendBy(now)
		}
	}
}

func (s *Shelf) retiredDeadline() time.Duration {
	r, due := &s.retired, control.Never
	for _, p := range r.copies {
		due = min(due, p.log.Deadline())
	}
	if len(r.copies)+len(s.branches) > 0 && r.lookedAt != s.occasion() {
		due = min(due, r.lookAt)
	}
	return due
}

// tendRetired removes the copies that are back on the shelf, and looks at the room.
func (s *Shelf) tendRetired(now time.Duration) {
	r := &s.retired
	s.recall(now)
	if now >= r.lookAt {
		r.lookAt = now + roomGap
		s.giveWay(now)
	}
	r.copies = slices.DeleteFunc(r.copies, func(p *provenCopy) bool {
		p.log.Wake(now)
		gone := p.recalled && len(s.salvages) == 0
		if gone {
			s.remove(&p.branch)
		}
		return gone
	})
}
