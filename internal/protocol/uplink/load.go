package uplink

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
)

// rereadGap is the pause before a disk that failed is tried again. After mostRereads, a file that still fails holds up nothing,
// is told of as damaged, and is tried every lateRereadGap.
const rereadGap, mostRereads, lateRereadGap = time.Second, 30, 10 * time.Second

// loading is how far the node has come with the files that it found at its start.
type loading struct {
	unread   error   // why it has not begun
	failing  []*kept // stand-ins for the reports whose files could not be read
	noFates  bool    // nor could the file of fates
	rereads  int
	rereadAt time.Duration
}

func (c *custody) reread(now time.Duration) {
	if c.unread == nil && len(c.failing) == 0 && !c.noFates {
		return
	}
	if c.rereadAt <= now {
		if c.rereads, c.rereadAt = c.rereads+1, now+rereadGap; c.unread != nil {
			c.load(now, c.rereads >= mostRereads)
			c.recallStranded(now)
		} else {
			c.readFailing(now)
		}
		if c.unread == nil && c.rereads >= mostRereads {
			c.rereadAt = now + lateRereadGap
		}
	}
	c.due = min(c.due, c.rereadAt)
}

// load waits for the list of runs, unless it is hurried. It can do without that, as after a lost disk.
func (c *custody) load(now time.Duration, hurried bool) {
	var names []string
	if names, c.unread = c.FS.List(); c.unread == nil {
		if err := c.readRuns(names); !hurried {
			c.unread = err
		}
	}
	if c.unread == nil {
		c.rereads, c.recall.epoch = 0, 0
		c.readReports(now, names)
		c.noFates = slices.Contains(names, fatesName) && c.readFates() != nil
		for _, e := range c.fates.byID {
			c.ranks.noteSent(e.Sent)
		}
		c.ranks.begin(c.Random)
		if c.saveRuns(); slices.ContainsFunc(c.ranks.runs, knownRun.hasReported) {
			c.watchSubjectsFrom(max(c.storedPackets(), lookBack) - lookBack)
		}
	}
	c.rereadAt = now + rereadGap
	c.reread(now)
}

// readReports leaves to the archive the accepted ones that recall has no room for, or that cannot be read just now.
func (c *custody) readReports(now time.Duration, names []string) {
	files := c.listFiles(names)
	recalled := make([]*kept, len(files))
	for i, room := len(files)-1, recallPieces; i >= 0 && room > 0; i-- {
		if f := files[i]; f.at.Seq > 0 && !strings.HasSuffix(f.file, goneMark) {
			if recalled[i], _ = c.read(f); recalled[i] != nil {
				room -= recalled[i].count
			}
		}
	}
	for i, f := range files {
		switch r := recalled[i]; {
		case f.at.Seq == 0:
			c.readQueued(now, f)
		case r == nil:
			c.noteAccepted(f.receipt, f.at)
			f.bytes = sizeOf(c.FS, f.file)
			c.putAway(f)
		default:
			if r.Fate, r.Cursor = Accepted, f.at; r.pieces == nil {
				c.fates.note(r.Entry)
			}
			c.noteLabel(r)
			c.remember(r)
		}
	}
}

// listFiles pairs the reports' files with their receipts, the oldest first. A receipt that is left over tells of a loss.
func (c *custody) listFiles(names []string) (files []filed) {
	receipts := map[uint64]string{}
	for _, name := range names {
		if number, _, ok := readReceipt(name); ok {
			receipts[number], c.files = name, max(c.files, number)
		}
	}
	for _, name := range names {
		f := filed{file: name}
		if _, err := fmt.Sscanf(name, fileName, &f.number); err == nil {
			f.at, _ = c.placeOf(name)
			f.receipt, c.files = receipts[f.number], max(c.files, f.number)
			delete(receipts, f.number)
			files = append(files, f)
		}
	}
	c.lost = slices.Sorted(maps.Values(receipts))
	for _, receipt := range c.lost {
		if at, accepted := c.placeOf(receipt); accepted {
			c.noteAccepted(receipt, at)
		}
	}
	return files
}

// readQueued has a file that fails hold up only its own lane, in which a stand-in keeps its place.
func (c *custody) readQueued(now time.Duration, f filed) {
	switch r, err := c.read(f); {
	case errors.Is(err, errDamaged):
		c.noteDamaged(f)
	case err != nil:
		standIn := &kept{number: f.number, file: f.file, receipt: f.receipt, saved: true, left: true, unread: true}
		if _, e, own := readReceipt(f.receipt); c.rereads >= mostRereads {
			c.noteDamaged(f)
		} else if own {
			e.Fate, e.Why = Queued, "its file cannot be read: "+err.Error()
			standIn.Entry, standIn.lane = e, lane{c.Identity.ID, e.Urgent}
			c.add(standIn)
		}
		c.failing = append(c.failing, standIn)
	case r == nil:
		c.erase(f.file)
	default:
		if twin := c.find(name{r.lane, r.ID}); twin != nil && twin.file == "" {
			c.remove(twin) // its sender has shared it again
		} else if twin != nil && !twin.unread {
			c.dropFile(r) // it is the retry of a save that was in doubt
			return
		}
		c.noteLabel(r)
		r.queuedAt = now
		c.add(r)
		c.due = now
	}
}

func (c *custody) readFailing(now time.Duration) {
	standIns := c.failing
	c.failing, c.noFates = nil, c.noFates && c.readFates() != nil
	for _, r := range standIns {
		if r.Fate == Queued {
			c.remove(r)
		} else if !slices.Contains(c.lost, r.receipt) {
			r.receipt = "" // it has been sent again
		}
		c.damaged = slices.DeleteFunc(c.damaged, func(file string) bool { return file == r.file })
		c.lost = slices.DeleteFunc(c.lost, func(receipt string) bool { return receipt == r.receipt })
		c.readQueued(now, filed{file: r.file, receipt: r.receipt, number: r.number})
		if e := c.fateOf(r.ID); e.Fate == Lost {
			c.fates.onEnd(e)
		}
	}
}

func (c *custody) noteDamaged(f filed) {
	if c.damaged = append(c.damaged, f.file); f.receipt != "" {
		c.lost = append(c.lost, f.receipt)
	}
}

func (c *custody) noteLabel(r *kept) {
	c.subjects.recount(r.Subject, r.Bytes)
	c.ranks.raise(r.clock)
	c.ranks.noteSent(r.Sent)
	label, _, _ := packet.CutPrefix(r.data) // a neighbour's has none
	if c.ranks.see(label.Rank); r.pieces != nil {
		label = r.pieces[0].label()
	}
	c.generations.note(label.Rank)
}

func (c *custody) read(f filed) (*kept, error) {
	cover, content, err := readFile(c.FS, f.file)
	if err != nil {
		return nil, err
	}
	return c.restore(f, cover, content), nil
}

// restore returns nil for the report of a neighbour that is revoked. Even a marked one may repeat, if the disk is an old copy.
func (c *custody) restore(f filed, cover cover, content []byte) (r *kept) {
	if !cover.Ward {
		r = c.own(cover.ID, cover.Since, cover.Urgent, content)
	} else if pieces := c.notary.splitPieces(content); pieces != nil {
		r = ward(pieces)
	} else {
		return nil
	}
	r.number, r.file, r.receipt, r.clock = f.number, f.file, f.receipt, cover.Clock
	r.saved, r.marked, r.mayRepeat = true, strings.HasSuffix(f.file, unsentMark), true
	r.left, r.isRetry = !r.marked, strings.HasSuffix(f.file, retryMark)
	return r
}
