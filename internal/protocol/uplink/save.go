package uplink

import (
	"cmp"
	"fmt"
	"time"

	"tidecast/internal/base/vfs"
)

const (
	// diskPatience is how long a disk that does not answer may hold up a report that could leave.
	diskPatience = 10 * time.Second
	// loosePatience is how long the post has to accept an urgent report that is not saved, before its caller is told of the doubt.
	loosePatience = 5 * time.Second
)

// newFile names a report's files, and returns the job that writes them.
func (c *custody) newFile(r *kept) (write func() error) {
	c.files++
	r.clock = c.ranks.last
	if r.number, r.file = c.files, fmt.Sprintf(fileName, c.files); r.marked {
		r.file += unsentMark
	}
	r.nameReceipt()
	file, receipt, cover, content := r.file, r.receipt, r.cover(), append(joinPieces(r.pieces), r.data...)
	mayStay := false // the job may be done several times
	return func() error { return writeFile(c.FS, file, receipt, cover, content, &mayStay) }
}

// save adds a report of the node's own, in place of any old ones. If the disk fails, goesOn says whether the report is to leave all the same.
func (c *custody) save(r *kept, outdated []*kept, goesOn func() bool) {
	write, disk := c.newFile(r), c.Disk
	if c.add(r); r.Urgent {
		disk = cmp.Or(c.UrgentDisk, disk)
	}
	old, replaced := c.doom(outdated), false
	job := func() error {
		err := write()
		replaced = err == nil && old.erase(c.FS) == nil
		return err
	}
	var finish func(time.Duration, error)
	finish = func(now time.Duration, err error) {
		c.due = now
		c.endReplaced(old, replaced)
		switch {
		case r.Fate != Queued: // it has been accepted meanwhile
		case err == nil:
			c.noteSaved(r)
			r.answer(nil)
		case r.Urgent && vfs.IsFull(err) && c.makeRoom():
			disk.Run(job, finish)
		case r.loose || goesOn():
			r.loosen(now)
			r.saveAgain, r.saveAt = func() { disk.Run(job, finish) }, now+rereadGap
		default:
			c.remove(r)
			r.answer(err)
		}
	}
	disk.Run(job, finish)
}

func (c *custody) noteSaved(r *kept) {
	if r.saved = true; r.Urgent {
		c.wardNews++
	}
	c.forgetLoss(r.ID)
	delete(c.fates.byID, r.ID)
}

func (r *kept) mayLeave() bool { return (r.saved || r.loose) && !r.unread }

func (r *kept) loosen(now time.Duration) {
	if !r.loose {
		r.loose, r.answerAt = true, now+loosePatience
	}
}

func (r *kept) answer(err error) {
	callers := r.callers
	r.callers = nil
	for _, tell := range callers {
		tell(r.Entry, err)
	}
}

// tendUnsaved keeps a disk that fails or hangs from holding up the node's urgent reports, or their callers.
func (c *custody) tendUnsaved(now time.Duration) {
	for _, r := range c.reportsOf(lane{c.Identity.ID, true}) {
		if again := r.saveAgain; again != nil && r.saveAt <= now {
			r.saveAgain = nil
			again()
		} else if again != nil {
			c.due = min(c.due, r.saveAt)
		}
		switch {
		case len(r.callers) == 0:
			continue
		case now < r.answerAt:
		case r.loose:
			r.answer(fmt.Errorf("%w: the disk has not saved it, so the node sends it from memory for as long as it runs", ErrInDoubt))
			continue
		default:
			r.loosen(now)
		}
		c.due = min(c.due, r.answerAt)
	}
}
