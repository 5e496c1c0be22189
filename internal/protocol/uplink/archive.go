package uplink

import (
	"errors"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// The archive's files take no more than a full outbox's, nor than one part in archiveShare of the disk or the quota.
const archiveBytes, archiveShare = 2 * MaxWaitingBytes, 20

// archive has the accepted reports that are too old for recall. They are read only if the stream leaves their branch.
// A report leaves it only to be sent again, or for an empty file that stands for it.
type archive struct {
	files []filed // oldest first
	bytes int64
	// gone has, of each term, the last report whose file was given up.
	gone    []filed
	reading int // jobs on the disk
}

// filed is what a report's file says without being read.
type filed struct {
	file    string
	receipt string
	number  uint64
	at      ledger.Cursor
	bytes   int64
}

func (c *custody) archiveRoom() int64 {
	if disk, sized := c.FS.(vfs.Sized); sized {
		if _, size := disk.Space(); size > 0 {
			return min(size/archiveShare, archiveBytes)
		}
	}
	return archiveBytes
}

func (c *custody) putAway(f filed) {
	if strings.HasSuffix(f.file, goneMark) {
		c.noteGone(f)
		return
	}
	a, block := &c.archive, vfs.BlockSize(c.FS)
	f.bytes = (f.bytes/block + 1) * block
	a.files, a.bytes, c.recall.archived = append(a.files, f), a.bytes+f.bytes, max(c.recall.archived, f.at.Seq)
	for room := c.archiveRoom(); a.bytes > room || c.Quota > 0 && a.bytes > c.Quota/archiveShare; {
		c.makeRoom()
	}
}

// makeRoom gives up the file of the oldest accepted report, and reports whether there was one.
func (c *custody) makeRoom() bool {
	if a := &c.archive; len(a.files) > 0 {
		oldest := a.files[0]
		a.files, a.bytes = a.files[1:], a.bytes-oldest.bytes
		c.giveUp(oldest, false)
		return true
	}
	at := slices.IndexFunc(c.recall.reports, func(r *kept) bool { return r.file != "" })
	if at >= 0 {
		c.giveUp(c.recall.reports[at].takeFile(), false)
	}
	return at >= 0
}

// giveUp empties an accepted report's file. The disk still has its fate, and that a report of its term cannot be sent again.
func (c *custody) giveUp(f filed, outdated bool) {
	if _, e, own := readReceipt(f.receipt); own {
		e.Cursor = f.at
		c.recordFate(e, f.number, outdated)
	}
	from, to, receipt := f.file, f.file+goneMark, f.receipt
	c.Disk.Run(func() error { return emptyFile(c.FS, from, to, receipt) }, func(time.Duration, error) {})
	f.file = to
	c.noteGone(f)
}

func emptyFile(folder vfs.FS, from, to, receipt string) error {
	if err := removeReceipt(folder, receipt); err != nil {
		return err
	}
	file, err := folder.Open(from, false)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(0), file.Close(), folder.Rename(from, to), folder.SyncDir())
}

func (c *custody) noteGone(f filed) {
	a := &c.archive
	switch i := slices.IndexFunc(a.gone, func(other filed) bool { return other.at.Term == f.at.Term }); {
	case i < 0:
		a.gone = append(a.gone, f)
	case a.gone[i].at.Seq < f.at.Seq:
		c.erase(a.gone[i].file)
		a.gone[i] = f
	default:
		c.erase(f.file)
	}
}

// recallArchived queues those that the stream has left. Nothing is sent until they are read, or it would pass them.
func (c *custody) recallArchived() {
	a := &c.archive
	var stranded []filed
	a.files = slices.DeleteFunc(a.files, func(f filed) bool {
		if !c.Stream.HasLeft(f.at) {
			c.recall.archived = max(c.recall.archived, f.at.Seq)
			return false
		}
		stranded, a.bytes = append(stranded, f), a.bytes-f.bytes
		return true
	})
	if len(stranded) == 0 {
		return
	}
	covers, contents, failures := make([]cover, len(stranded)), make([][]byte, len(stranded)), make([]error, len(stranded))
	a.reading++
	c.Disk.Run(func() error {
		for i, f := range stranded {
			covers[i], contents[i], failures[i] = readFile(c.FS, f.file)
		}
		return nil
	}, func(now time.Duration, _ error) {
		a.reading, c.due = a.reading-1, now
		for i, f := range stranded {
			if failures[i] != nil {
				c.noteDamaged(f)
			} else if r := c.restore(f, covers[i], contents[i]); r != nil {
				c.queueAgain(now, r)
			}
		}
	})
}

// Withheld gives, of each revoked post's term, the last report that it accepted and this node can no longer send again.
func (u *Uplink) Withheld() (last []ledger.Cursor) {
	for _, f := range u.custody.archive.gone {
		if u.config.Stream.Withholds(f.at) {
			last = append(last, f.at)
		}
	}
	return last
}
