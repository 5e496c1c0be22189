package uplink

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// Each of the node's own reports has a receipt: an empty file whose name describes it. It is made after the report's
// file and removed before that, so one that is found alone tells of a loss.
const receiptName = "receipt-%016x-%016x-%d-%d-%t"

func (r *kept) nameReceipt() {
	if r.pieces == nil {
		r.receipt = fmt.Sprintf(receiptName, r.number, uint64(r.ID), r.Sent.Unix(), r.Bytes, r.Urgent)
	}
}

// readReceipt describes the report as lost.
func readReceipt(file string) (number uint64, e Entry, ok bool) {
	var sent int64
	_, err := fmt.Sscanf(file, receiptName, &number, (*uint64)(&e.ID), &sent, &e.Bytes, &e.Urgent)
	e.Fate, e.Sent = Lost, time.Unix(sent, 0)
	return number, e, err == nil
}

func writeReceipt(folder vfs.FS, name string) error {
	if name == "" {
		return nil
	}
	file, err := folder.Open(name, true)
	if err != nil {
		return err
	}
	return file.Close()
}

// removeReceipt syncs, or a power cut could keep the receipt and not the file that is removed next.
func removeReceipt(folder vfs.FS, name string) error {
	if name == "" {
		return nil
	}
	if err := folder.Remove(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return folder.SyncDir()
}

// noteAccepted is for a report of which only the receipt is read, if it has one.
func (c *custody) noteAccepted(receipt string, at ledger.Cursor) {
	if _, e, own := readReceipt(receipt); own {
		e.Fate, e.Cursor = Accepted, at
		c.fates.note(e)
	}
}

func (c *custody) dropReceipt(name string) {
	if name != "" {
		c.Disk.Run(func() error { return removeReceipt(c.FS, name) }, func(time.Duration, error) {})
	}
}

// forgetLoss is for a report that has been queued again under its key.
func (c *custody) forgetLoss(id ID) {
	c.lost = slices.DeleteFunc(c.lost, func(receipt string) bool {
		_, e, _ := readReceipt(receipt)
		if e.ID == id {
			c.dropReceipt(receipt)
		}
		return e.ID == id
	})
}

// Lost lists the node's own reports that it should send, and whose files are gone or spoilt. Their subjects are not known.
func (u *Uplink) Lost() []Entry { return u.custody.losses() }

func (c *custody) losses() (entries []Entry) {
	for _, receipt := range c.lost {
		if at, accepted := c.placeOf(receipt); !accepted || c.Stream.HasLeft(at) {
			_, e, _ := readReceipt(receipt)
			entries = append(entries, e)
		}
	}
	return entries
}
