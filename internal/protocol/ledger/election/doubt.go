package election

import (
	"errors"
	"io/fs"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
)

// Why a post doubts its log.
const (
	doubtMissing  = "its log is missing"
	doubtShort    = "the end of its log is damaged"
	doubtOld      = "its log is older than the mesh's"
	doubtCopy     = "its folder is a copy, and may be old"
	doubtRecord   = "some of its files are older than the others"
	doubtTakeover = "it is taking over from another post"
)

// mostUnrecorded is far more packets than a post writes between saves of its record. It is less than a segment, so no tablet
// has shed those that a post drops on the word of a record which is that little out of date.
const mostUnrecorded = 8192

// Found marks a post's folder as that of a site which has never run. Nothing else tells a first start from one with an emptied disk.
func Found(folder vfs.FS) error { return create(folder, site.NewSiteFile) }

// create durably makes an empty file.
func create(folder vfs.FS, name string) error {
	file, err := folder.Open(name, true)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), folder.SyncDir())
}

func (e *Election) isNewSite() bool {
	file, err := e.folder.Open(site.NewSiteFile, false)
	return err == nil && file.Close() == nil
}

func (e *Election) endNewSite() error {
	if err := e.folder.Remove(site.NewSiteFile); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	return e.folder.SyncDir()
}

// Start starts a poll if, as far as its disk knows, this node is the post.
func (e *Election) Start(now time.Duration) {
	newest := e.keys.Ballot
	if e.recallPromotion(now); e.mayLead() != nil || !e.keys.NewestIsOwn() {
		return
	}
	switch restored := e.isRestored(); {
	case restored && e.record.Opening != nil && (e.record.Doubt == "" || e.record.Doubt == doubtShort):
		e.record.Doubt = doubtCopy
	case e.record.Doubt != "":
	case e.record.Opening == nil && (e.log.End() > 0 || !e.isNewSite()):
		e.record.Doubt = doubtMissing
	case newest.Term != e.ownBallot():
		e.record.Doubt = doubtOld
	case e.log.Extent() > e.record.HighWater+mostUnrecorded:
		e.record.Doubt = doubtRecord
	case e.log.End() < e.record.HighWater:
		e.record.Doubt = doubtShort
	}
	e.becomeCandidate(now, false)
}

// doubt notes, for this life and any that follow before a term opens, that the log may lack accepted updates.
func (e *Election) doubt(why string) {
	if e.record.Doubt == "" {
		e.record.Doubt = why
		e.node.Save(nil)
	}
}

// Outgrown notes that another disk has that many packets of the node's history.
func (e *Election) Outgrown(packets uint64) {
	if e.record.Opening != nil && packets > max(e.log.Extent(), e.record.HighWater) {
		e.doubt(doubtOld)
	}
}

// OpenedHere reports that the node's term is its own.
func (e *Election) OpenedHere() bool {
	return e.record.Opening != nil && e.ownTerm() == e.node.Term().ID()
}
