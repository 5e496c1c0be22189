package main

import (
	"context"
	"sync"
	"time"

	"tidecast/test/audit/history"
)

// play runs a story on a mesh that has been built.
func (m *mesh) play(s story) {
	m.clients.Go(func() { m.watchStalls(m.ctx) })
	m.unwatched = s.unwatched
	m.start(everyone...)
	m.clients.Go(func() { m.followPost(post) })
	m.clients.Go(func() { m.followPost(spare) })
	for i := range m.nodes {
		m.follow("the first reader", i)
		m.clients.Go(func() { m.watch(i) })
	}
	m.roam()

	loaded, endLoad := context.WithCancel(m.ctx)
	defer endLoad()
	faulty, endFaults := context.WithCancel(loaded)
	defer endFaults()
	rate := s.load * m.record.Cut()
	const feedRate = 60
	m.note("%.0f%% of the updates are text", 100*m.text)
	var publishers sync.WaitGroup
	for side := range m.targets {
		target := func() int { return int(m.targets[side].Load()) }
		p := m.newPublisher(loaded, "stream", target)
		publishers.Go(func() { p.stream(rate/2, 0) })
		if m.text > 0 {
			feed := m.newPublisher(faulty, "feed", target)
			publishers.Go(func() { feed.stream(feedRate, 1) })
		}
		publishers.Go(m.newPublisher(faulty, "single", target).oneAtATime)
		publishers.Go(m.newPublisher(faulty, "batch", target).batches)
		publishers.Go(m.newPublisher(faulty, "impatient", target).impatient)
		publishers.Go(m.newPublisher(faulty, "file", target).files)
		if side == 0 {
			publishers.Go(m.newPublisher(faulty, "cli", target).commandLine)
			publishers.Go(m.newPublisher(loaded, "order", target).orders)
		} else if m.unwatched {
			publishers.Go(m.newPublisher(faulty, "log", target).growingLog)
		}
	}
	m.resumes()
	s.faults(m)

	// From here on each new update is one packet, so that rates can be counted from outside.
	endFaults()
	m.note("settled")
	m.with(func(r *history.Record) { r.Settled, r.Offered = m.now(), rate })
	if !s.quick {
		sleep(m.ctx, history.Settling+history.Window+2*time.Second)
	}
	endLoad()
	m.note("end of the load")
	m.with(func(r *history.Record) { r.End = m.now() })
	m.drain(&publishers)
	m.requireVariety()
}

// requireVariety fails a story in which a check had nothing to judge.
func (m *mesh) requireVariety() {
	met := map[string]bool{}
	m.with(func(r *history.Record) {
		for _, reading := range r.Readings {
			for _, event := range reading.Events {
				if !event.Notice && event.Update != history.Foreign {
					update := &r.Updates[event.Update]
					met["urgent"] = met["urgent"] || event.Urgent
					met["large"] = met["large"] || update.Packets() > 64
					met["untagged"] = met["untagged"] || update.Synced == nil
					met["tagged"] = met["tagged"] || update.Synced != nil
					met["recovered"] = met["recovered"] || event.Recovered || !r.MayBranch
				}
			}
		}
	})
	for _, kind := range []string{"urgent", "large", "untagged", "tagged", "recovered"} {
		if !met[kind] {
			m.surprise("the story ended with no %s update to judge", kind)
		}
	}
}

// drain waits for the publishers and then the readers, up to the deadline of `eventual`, and reads every log afresh.
func (m *mesh) drain(publishers *sync.WaitGroup) {
	var slack float64
	m.with(func(r *history.Record) {
		for _, reading := range r.Readings {
			behind := m.volume
			view, _ := reading.View()
			for _, event := range view {
				if event.Update != history.Foreign {
					behind -= r.Updates[event.Update].Packets()
				}
			}
			slack = max(slack, 2*behind/r.MaxFlow(reading.Node))
		}
	})
	ctx, stop := context.WithTimeout(m.ctx, time.Duration((60+slack)*float64(time.Second)))
	defer stop()
	answered := make(chan struct{})
	m.clients.Go(func() { publishers.Wait(); close(answered) })
	select {
	case <-answered:
	case <-ctx.Done():
		m.surprise("publishers were still retrying at the deadline")
	}
	// The stream must stand still for a second, since an update that ended as unknown may yet be delivered.
	length, complete := 0, false
	for before := -1; (!complete || length != before) && sleep(ctx, time.Second); {
		before = length
		m.with(func(r *history.Record) { length, complete = everyReaderHasAll(r) })
	}
	if !complete {
		m.noteStatus()
	}
	ctx, stop = context.WithTimeout(m.ctx, time.Minute)
	defer stop()
	var readers sync.WaitGroup
	for i := range m.nodes {
		readers.Go(func() { m.readAll(ctx, i, length) })
	}
	readers.Wait()
	m.note("drained")
}

func everyReaderHasAll(r *history.Record) (longest int, all bool) {
	delivered := map[int]bool{}
	shortest := len(r.Updates)
	for _, reading := range r.Readings {
		view, _ := reading.View()
		shortest = min(shortest, len(view))
		if len(view) > longest {
			longest = len(view)
			clear(delivered)
			for _, event := range view {
				delivered[event.Update] = true
			}
		}
	}
	for id := range r.Updates {
		if _, accepted := r.Updates[id].Acceptance(); accepted && !delivered[id] {
			return longest, false
		}
	}
	return longest, shortest == longest
}
