package cluster

import (
	"context"
	"time"

	"tidecast/internal/host/sleep"
	"tidecast/internal/lab/record"
)

// sample records what each running node has delivered.
func (b *box) sample(ctx context.Context) {
	for {
		at := b.now().Truncate(record.SampleEvery) + record.SampleEvery
		if !b.sleepUntil(ctx, at) {
			return
		}
		at = b.now().Truncate(record.SampleEvery)
		for _, m := range b.members {
			if m.life.Load() != nil {
				m.reader.Sample(at)
			}
		}
	}
}

// monitor records the box's health and saves the records each second, until the run is over.
func (b *box) monitor(ctx context.Context, ending *ending) error {
	meter := meter{at: b.now()}
	meter.measure(b)
	// Saving waits for the disk, which must not look like a dead box.
	saves, failed := make(chan struct{}, 1), make(chan error, 1)
	defer close(saves)
	b.tasks.Go(func() {
		for range saves {
			if err := b.recorder.Take().AppendTo(b.Out); err != nil {
				failed <- err
				return
			}
		}
	})
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-failed:
			return err
		case <-time.After(time.Second):
		}
		beat := meter.measure(b)
		b.recorder.Beat(beat)
		b.watchDisks()
		status, over := ending.look()
		status.Overloaded, status.Unheard = beat.Overloaded, meter.unheard
		b.Watcher.Status(status)
		if over {
			return nil
		}
		sleep.Wake(saves)
	}
}

// watchDisks tells the checker of the disks that have filled.
func (b *box) watchDisks() {
	capacity := b.Scenario.Disk.CapacityBytes()
	if capacity == 0 {
		return
	}
	for _, m := range b.members {
		used, _ := m.disk.Used() // a folder that is being emptied holds nothing
		if kind, changed := m.fullness.Look(used, capacity); changed {
			b.recorder.Fault(record.Fault{At: b.now(), Node: m.node, Kind: kind})
		}
	}
}
