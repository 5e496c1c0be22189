package election

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
)

// A backup has the very bytes of a node that stopped at that moment, so its files' content cannot show it to be old. Each node
// therefore keeps an empty file, its anchor, which it renames whenever it has more to answer for. A backup that replaces the folder
// brings an anchor with another time of birth. One that is copied over the folder leaves an anchor with a later name. Where files have
// no time of birth, the first shows in an anchor that has changed since the node last renamed it.

const (
	anchorName = "anchor-%d"
	// anchorGap is how far the anchor may trail the stream.
	anchorGap = time.Second
	// renameTime is longer than a disk takes to save the record and rename the anchor. FAT keeps times to within timeGrain.
	renameTime, timeGrain = time.Minute, 2 * time.Second
)

// Anchor is what the record knows of that file. It is saved before the file takes the name.
type Anchor struct {
	Serial uint64
	Born   int64
	// ChangedBy, unless it is 0, is no earlier than the node's own last change to the file.
	ChangedBy int64 `json:",omitempty"`
}

// duties is what a node answers for. A tablet with no seat has only its promise.
type duties struct {
	promised packet.Term
	marked   uint64
	panel    message.PanelID
}

// anchoring is the anchor's upkeep.
type anchoring struct {
	set    bool   // at least once
	duties duties // when it last was
	busy   bool
	dueAt  time.Duration
}

func anchorFile(serial uint64) string { return fmt.Sprintf(anchorName, serial) }

func anchorsIn(folder vfs.FS) (serials []uint64, err error) {
	names, err := folder.List()
	for _, name := range names {
		var serial uint64
		if _, scanErr := fmt.Sscanf(name, anchorName, &serial); scanErr == nil && name == anchorFile(serial) {
			serials = append(serials, serial)
		}
	}
	return serials, err
}

// NoticeRestore comes before anything is written to a folder, by a node in any role or by a tool, since that can wipe out the signs.
// A backup's promotion may have been used since, so it needs the operator's word again.
func (e *Election) NoticeRestore(isTool bool) {
	r, anchored, serial := e.record, e.record.Anchor.Born != 0, e.record.Anchor.Serial
	if _, dated := e.folder.(vfs.Dated); dated && serial == 0 && r.Opening != nil {
		r.Unanchored = true
	}
	restored := e.isRestored()
	suspect := restored || e.node.LooksBackdated()
	if suspect {
		e.clerk.Disown(anchored || r.Anchor.Serial > serial || e.node.LooksBackdated())
	}
	// The files' times also change with their owner. That costs any node its vote, but a post its log only if no anchor speaks for that.
	if !isTool && e.clerk.Start(e.folder) || suspect {
		restored = restored || !anchored
	}
	if restored {
		r.Rivals = nil
	}
	// Without an anchor, the files of a post that has yet to open its first term look like a copy's.
	hasLed := r.Opening != nil || r.Anchor.Serial > 0
	if !restored || r.Ballot == nil && r.Opening == nil || r.Blank != nil {
		return
	}
	if r.Promoted = false; hasLed && (r.Doubt == "" || r.Doubt == doubtShort) {
		r.Doubt = doubtCopy
	}
	e.node.Save(nil)
}

// isRestored reports that the folder is not as this node left it. From then on it takes the folder as it is.
func (e *Election) isRestored() bool {
	disk, dated := e.folder.(vfs.Dated)
	if !dated {
		return false
	}
	own := e.record.Anchor
	serials, _ := anchorsIn(e.folder) // the log has just been listed
	// An earlier release kept no anchor, so its folder has only its files' times to go by.
	found, newest := own.Born == 0 && (own.Serial > 0 || !e.node.LooksCopied()), own.Serial
	changed := false
	for _, serial := range serials {
		born := disk.Born(anchorFile(serial))
		found, newest = found || born == own.Born || born == 0, max(newest, serial)
		changed = changed || (born == 0 || own.Born == 0) && own.ChangedBy != 0 && disk.Changed(anchorFile(serial)) > own.ChangedBy
	}
	if found && newest == own.Serial && !changed {
		return false
	}
	e.record.Anchor = Anchor{Serial: newest}
	return true
}

func (e *Election) duties() duties {
	d, me, newest := duties{promised: e.node.Promised()}, e.clerk.Me(), e.clerk.Newest()
	if e.me.IsPost() || newest.Has(me.ID, me.Disk) {
		d.marked, d.panel = e.node.Marked(), newest.ID
	}
	return d
}

func (e *Election) anchorIsDue() bool {
	if _, dated := e.folder.(vfs.Dated); !dated || e.poll != nil || e.won == nil && len(e.clerk.Newest().Members) == 0 {
		return false
	}
	a := &e.anchoring
	return !a.busy && (!a.set || a.duties != e.duties())
}

// anchorPoll gives a candidate an anchor if it has none, since a backup may be made while it waits.
func (e *Election) anchorPoll(now time.Duration) {
	_, dated := e.folder.(vfs.Dated)
	a, own := &e.anchoring, e.record.Anchor
	if dated && own.Born == 0 && own.ChangedBy == 0 && e.record.Blank == nil && !a.set && !a.busy && now >= a.dueAt {
		e.moveAnchor(now)
	}
}

// moveAnchor gives the anchor its next name. A disk that fails only leaves it behind.
func (e *Election) moveAnchor(now time.Duration) {
	a, own := &e.anchoring, &e.record.Anchor
	own.Serial++
	*a = anchoring{duties: e.duties(), busy: true, dueAt: now + anchorGap}
	if own.ChangedBy = 0; !e.node.TimeOfDay().IsZero() {
		own.ChangedBy = e.node.TimeOfDay().Add(renameTime).UnixNano()
	}
	serial, born, changed := own.Serial, own.Born, int64(0)
	e.node.Save(func(_ time.Duration, err error) {
		if a.busy = err == nil; !a.busy {
			return
		}
		e.disk.Run(func() (err error) {
			born, changed, err = setAnchor(e.folder, serial)
			return err
		}, func(_ time.Duration, err error) {
			if a.busy, a.set = false, err == nil; !a.set {
				return
			}
			if changed != 0 {
				own.ChangedBy = changed + int64(timeGrain)
			}
			if born != own.Born || born == 0 && changed != 0 {
				own.Born = born
				e.node.Save(nil)
			}
		})
	})
}

// setAnchor leaves the folder with one anchor, and returns when that was born and last changed.
func setAnchor(folder vfs.FS, serial uint64) (born, changed int64, err error) {
	name := anchorFile(serial)
	serials, err := anchorsIn(folder)
	if err == nil && len(serials) == 0 {
		err = create(folder, name)
	}
	for _, old := range serials {
		if old != serial {
			err = errors.Join(err, folder.Rename(anchorFile(old), name))
		}
	}
	if len(serials) > 1 {
		err = errors.Join(err, folder.SyncDir())
	}
	if disk, dated := folder.(vfs.Dated); dated {
		born, changed = disk.Born(name), disk.Changed(name)
	}
	return born, changed, err
}
