package ledger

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
	doubtTakeover = "it is taking over from another post"
)

// NewSiteFile, in the post's folder, says that the site has never had a term. Nothing else tells a
// first start from one with an emptied disk.
const NewSiteFile = site.NewSiteFile

// Found marks a post's folder as that of a site which has never run.
func Found(folder vfs.FS) error {
	file, err := folder.Open(NewSiteFile, true)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), folder.SyncDir())
}

func (l *election) isNewSite() bool {
	file, err := l.folder.Open(NewSiteFile, false)
	return err == nil && file.Close() == nil
}

func (l *election) endNewSite() error {
	if err := l.folder.Remove(NewSiteFile); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	return l.folder.SyncDir()
}

// restorePost starts a poll if, as far as its disk knows, this node is the post.
func (l *election) restorePost(now time.Duration) {
	newest := l.keys.Ballot
	if l.mayLead() != nil || !l.keys.NewestIsOwn() {
		return
	}
	switch {
	case l.state.Doubt != "":
	case l.state.Opening == nil && (l.log.End() > 0 || !l.isNewSite()):
		l.state.Doubt = doubtMissing
	case newest.Term != l.ownBallot():
		l.state.Doubt = doubtOld
	case l.log.End() < l.state.HighWater:
		l.state.Doubt = doubtShort
	}
	l.becomeCandidate(now, false)
}

// doubt notes, for this life and any that follow before a term opens, that the log may lack accepted updates.
func (l *election) doubt(why string) {
	if l.state.Doubt == "" {
		l.state.Doubt = why
		l.saveState(nil)
	}
}
