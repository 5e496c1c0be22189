package cotout

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// The node saves what it takes. What it has not taken in a moment is kept in a file, whose suffix has the number of its format.
const unsentSuffix = ".unsent1"

// load takes up what an earlier run has left. The keys make it harmless if the node had taken some of that.
func (c *courier) load(name string) {
	if c.Disk == nil {
		return
	}
	file, err := c.Disk.Open(name, false)
	if err == nil {
		var data []byte
		data, err = bridge.ReadAll(file)
		_ = file.Close() // nothing was written
		for _, content := range bridge.Records(name, data) {
			if e := (&errand{since: time.Now()}); json.Unmarshal(content, e) != nil || !c.waiting.add(e) {
				err = bridge.ErrDamaged
			}
		}
		c.waiting.changes++
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Say("cannot read all of %s (%v): what ATAK sent while the node was down may be lost", c.PathOf(name), err)
	}
}

// keepSaving runs until ctx ends, and then saves whatever is left.
func (c *courier) keepSaving(ctx context.Context, name string) {
	saved, mayExist := 0, true
	for running := true; running; {
		running = sleep.For(ctx, bridge.RetryGap)
		c.mu.Lock()
		all, changes := slices.Collect(c.waiting.all), c.waiting.changes
		isStuck := slices.ContainsFunc(all, func(e *errand) bool { return !running || time.Since(e.since) > bridge.RetryGap })
		isDue := c.Disk != nil && changes != saved && (isStuck || mayExist)
		var data []byte
		var late []*errand
		for _, e := range all {
			if isDue {
				content, _ := json.Marshal(e) // these types always encode
				data = bridge.AppendRecord(data, name, content)
			}
			if !e.isLate && !e.Fleeting && time.Since(e.since) > waitPatience {
				e.isLate, late = true, append(late, e)
			}
		}
		c.mu.Unlock()
		if isDue && c.save(name, data) {
			saved, mayExist = changes, len(data) > 0
		}
		for _, e := range late {
			c.news(e, e.What+" has NOT YET left this tablet, since its node has not taken it. It goes when that runs again.")
		}
	}
}

func (c *courier) save(name string, data []byte) bool {
	var err error
	if len(data) > 0 {
		err = c.ReplaceFile(name, data)
	} else if err = c.Disk.Remove(name); errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil {
		err = c.Disk.SyncDir()
	}
	if err != nil {
		c.Say("cannot write %s (%v): what ATAK has sent waits only in memory", c.PathOf(name), err)
	}
	return err == nil
}
