package mqtt

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// wholeSuffix ends the name of an empty file without which no bookmark counts. Even a full disk lets a file be removed.
const wholeSuffix = ".whole"

// newReader takes up what earlier runs have left. It waits a little for a spool that cannot be read.
func newReader(ctx context.Context, b *bridge.Bridge, o Options, s session) *reader {
	r := &reader{Outbox: b.NewOutbox(slices.Concat(s.Groups, ownerlessGroups(b))...), Options: o, session: s, group: s.Groups[0], mostOwed: fullBacklog, byName: map[string]*queue{}, endsTooLong: map[string]bool{}}
	r.Withholds, r.SendWithheld = r.isLarge, r.keepSendingLarge
	_ = r.Learn(bridge.Survey{Site: s.Site}) // it has no other site yet
	r.loadRetained()
	r.loadSightings()
	r.OnFound, r.Summarize = r.recollect, r.summarize
	var saved []*bridge.Message
	for tries, whole := 0, false; !whole && tries <= bridge.ReadTries && (tries == 0 || sleep.For(ctx, bridge.RetryGap)); tries++ {
		var more []*bridge.Message
		more, whole = r.Adopt()
		saved = append(saved, more...)
	}
	r.OnFound = nil
	slices.SortFunc(saved, bridge.ByArrival)
	stranded := keeping(saved, func(m *bridge.Message) bool { return !r.ReadsFiles && m.File != "" && !m.Accepted })
	r.ReadsFiles = len(stranded) == 0
	names, _ := r.Disk.List() // the outbox tells of a failure
	// The save lets a later start find its spools. A disk that fails it may not have let the last run remove that file either.
	if r.isWhole.Store(slices.Contains(names, r.group+wholeSuffix)); r.save() != nil || !r.isWhole.Load() {
		r.doubt(saved)
	}
	for _, m := range keeping(saved, (*bridge.Message).IsAtBroker) {
		r.mayRemember.Store(r.mayRemember.Load() || !isBookmark(m))
		if r.byName[m.Delivery.Session] == nil {
			r.byName[m.Delivery.Session] = newQueue(m.Delivery.Session, r.Outbox, saved)
			r.byName[m.Delivery.Session].sightings = r.sightingsOf(m.Delivery.Session)
		}
	}
	if r.AfterWrite = r.noteWrite; len(stranded) > 0 {
		r.outdateStrandedFiles(stranded)
	}
	r.convertFiles()
	return r
}

// noteWrite keeps the empty file there just while the spools have all that has been done. It reports that it could not remove that.
func (r *reader) noteWrite(failure error) (isStuck bool) {
	defer func() { r.isStuck.Store(isStuck) }()
	if failure == nil {
		r.mayRemember.Store(true)
		r.isWhole.Store(r.isWhole.Load() || r.ReplaceFile(r.group+wholeSuffix, nil) == nil)
		return false
	}
	r.isWhole.Store(false)
	err := r.Disk.Remove(r.group + wholeSuffix)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || r.Disk.SyncDir() != nil
}

// doubt is for the spools of a run that could not write all that it did. Any message there may have been offered since it was saved.
func (r *reader) doubt(saved []*bridge.Message) {
	r.Disown(keeping(saved, isBookmark)...)
	r.MarkRepeats(saved...)
}

// saveQueues reports whether the spools have all that these have taken. If not, their bookmarks must go.
func (r *reader) saveQueues(queues ...*queue) (isSaved bool) {
	var replaced []*bridge.Message
	mustSave := false
	r.Lock()
	for _, q := range queues {
		if old := q.moveBookmark(); old != nil {
			replaced = append(replaced, old)
		}
		mustSave, q.mustSave = mustSave || q.mustSave, false
	}
	r.Unlock()
	isSaved = !mustSave || r.Save() == nil

	r.Lock()
	defer r.Unlock()
	if r.Disown(replaced...); !isSaved {
		for _, q := range r.byName {
			q.dropBookmark()
		}
	} else if mustSave {
		for _, q := range queues {
			q.savedID = q.known.PacketID
		}
	}
	return isSaved
}

// restore writes the session's files again if they have been deleted, or could not be written. The outbox does the same for the spools.
func (r *reader) restore() {
	names, listed := r.ListFolder()
	if listed && !slices.Contains(names, r.file()) {
		r.lastSaved, r.retained.isSaved = "", false
		r.isWhole.Store(false)
	}
	_ = r.save() // it tells of a failure itself
	r.saveRetained()
	r.KeepReserve()
}

func (r *reader) save() error {
	err := r.saveIn(r.Bridge)
	if err != nil && r.MakeRoom() {
		err = r.saveIn(r.Bridge)
	}
	if err != nil {
		r.Say("cannot write %s: %v", r.PathOf(r.file()), err)
	}
	return err
}
