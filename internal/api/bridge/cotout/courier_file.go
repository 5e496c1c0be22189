package cotout

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// unsentSuffix has the number of the file's format.
const unsentSuffix = ".unsent2"

// courierFile is a run of changes to the errands and notices. The courier's lock guards all but what follows writing.
type courierFile struct {
	unsaved   []courierRecord
	changed   chan struct{}
	hasFailed bool
	// loaded has an earlier run's errands by their keys, since a catcher may have them too.
	loaded map[string]*errand
	// thisRun is as it is saved, and lastRun as it was found.
	thisRun, lastRun runMark
	hasToldOfKill    bool
	// member is the key of the node that it is all for, or nil until one is known.
	member ed25519.PublicKey

	writing sync.Mutex
	changeFile[courierRecord]
	// isSound is false when the file must be written afresh.
	isSound bool
}

// courierRecord is a notice, an alarm, the start or end of a run, a member, before whose notices none counts, or an errand, which replaces any earlier one with its key.
type courierRecord struct {
	errand
	Ended  bool              `json:"ended,omitzero"`
	Notice *notice           `json:"notice,omitzero"`
	Alarm  *raised           `json:"alarm,omitzero"`
	Run    *runMark          `json:"run,omitzero"`
	Member ed25519.PublicKey `json:"member,omitzero"`
}

func (f *courierFile) add(r courierRecord) {
	f.unsaved = append(f.unsaved, r)
	sleep.Wake(f.changed)
}

func (f *courierFile) note(e *errand) {
	switch {
	case e.Fleeting:
	case e.place == nil:
		f.add(courierRecord{errand: errand{Report: tidecast.Report{Key: e.Report.Key}}, Ended: true})
	default:
		f.add(courierRecord{errand: *e})
	}
}

// load takes up what an earlier run has left.
func (c *courier) load(stem string) {
	if c.file.Name = stem + unsentSuffix; c.Disk != nil {
		c.file.loaded = map[string]*errand{}
		c.read(c.file.Name, c.file.loaded)
		c.upgrade(stem, c.file.loaded)
	}
}

func (c *courier) read(name string, byKey map[string]*errand) (found bool) {
	file := changeFile[courierRecord]{RecordFile: bridge.RecordFile{Name: name}}
	found, err := file.read(c.Bridge, func(r *courierRecord) { c.restore(r, byKey) })
	if err != nil {
		c.Say("cannot read all of %s (%v): what ATAK sent while the node was down may be lost", c.PathOf(name), err)
		c.say(&errand{What: "What you sent before this tablet restarted"}, "may be lost, since its file is damaged. Send again whatever has not reached the command post.", 0)
	}
	return found
}

func (c *courier) restore(r *courierRecord, byKey map[string]*errand) {
	switch known := byKey[r.Report.Key]; {
	case r.Notice != nil:
		c.keepNotice(*r.Notice)
	case r.Alarm != nil:
		c.restoreAlarm(*r.Alarm)
	case r.Member != nil:
		if c.file.member != nil {
			c.notices = nil
		}
		c.file.member = r.Member
	case r.Run != nil:
		c.file.lastRun = *r.Run
	case r.Ended:
		c.end(known)
	case known != nil:
		known.Report, known.DrawnKey, known.ID, known.Told = r.Report, r.DrawnKey, r.ID, r.Told
	case !r.Fleeting && r.What != "":
		byKey[r.Report.Key] = &r.errand
		c.enter(&r.errand)
	}
}

// keepSaving saves each change at once. It runs until ctx ends, and then saves whatever is left.
func (c *courier) keepSaving(ctx context.Context) {
	for isLast := false; !isLast; c.save() {
		select {
		case <-ctx.Done():
			isLast = true
		case <-c.file.changed:
		case <-time.After(lookGap):
		}
	}
	c.file.Close()
}

// save reports whether the file has everything.
func (c *courier) save() bool {
	f := &c.file
	f.writing.Lock()
	defer f.writing.Unlock()
	records, afresh := c.takeUnsaved()
	if c.Disk == nil || len(records) == 0 && !afresh {
		return c.Disk != nil
	}
	err := f.write(c.Bridge, records, afresh)
	if f.isSound = err == nil; err != nil {
		c.Say("cannot write %s (%v): what ATAK has sent waits only in memory", c.PathOf(f.Name), err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f.hasFailed = err != nil
	return err == nil
}

// takeUnsaved gives everything if the file is in doubt, or is mostly out of date.
func (c *courier) takeUnsaved() (records []courierRecord, afresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := &c.file
	if records, f.unsaved = f.unsaved, nil; len(records) == 0 && !f.hasFailed {
		return nil, false
	}
	waiting := slices.DeleteFunc(c.waiting.all(), func(e *errand) bool { return e.Fleeting })
	if f.isSound && f.records <= 4*len(waiting)+spareRecords {
		return records, false
	}
	records = []courierRecord{{Run: new(f.thisRun)}}
	if f.member != nil {
		records = append(records, courierRecord{Member: f.member})
	}
	for _, e := range waiting {
		records = append(records, courierRecord{errand: *e})
	}
	for _, alarm := range c.alarms {
		if alarm.isSent {
			records = append(records, courierRecord{Alarm: &alarm})
		}
	}
	for _, n := range c.notices {
		records = append(records, courierRecord{Notice: &n})
	}
	return records, true
}
