package main

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"tidecast/test/audit/disk"
	"tidecast/test/audit/history"
)

var (
	everyone = []int{0, 1, 2, 3, 4, 5, 6, 7}
	holders  = []int{post, witnessA, witnessB}
)

// about waits for between half and one and a half times the given seconds.
func (m *mesh) about(seconds float64) {
	sleep(m.ctx, time.Duration((0.5+m.random.Float64())*seconds*float64(time.Second)))
}

func (m *mesh) anyOf(nodes ...int) int { return nodes[m.random.IntN(len(nodes))] }

func (m *mesh) kill(nodes ...int) {
	m.note("kill %v", nodes)
	m.signal(syscall.SIGKILL, nodes...)
	m.reap(nodes...)
}

func (m *mesh) cutPower(nodes ...int) {
	m.signal(syscall.SIGKILL, nodes...)
	for _, i := range nodes {
		m.nodes[i].disk.PowerOff()
	}
	m.note("power cut %v", nodes)
	m.reap(nodes...)
	for _, i := range nodes {
		m.insert(i, m.snapshot(i))
	}
}

func (m *mesh) pause(seconds float64, nodes ...int) {
	m.note("pause %v", nodes)
	m.signal(syscall.SIGSTOP, nodes...)
	m.about(seconds)
	m.signal(syscall.SIGCONT, nodes...)
}

// partition cuts the nodes off from the rest. If it is one way, they still hear the rest.
func (m *mesh) partition(oneWay bool, side ...int) {
	m.note("partition %v, one way: %v", side, oneWay)
	var inside uint32
	for _, i := range side {
		inside |= 1 << i
	}
	for i, n := range m.nodes {
		if inside>>i&1 == 0 {
			n.deafTo.Store(inside)
		} else if !oneWay {
			n.deafTo.Store(^inside)
		}
	}
}

func (m *mesh) heal() {
	m.note("heal")
	for _, n := range m.nodes {
		n.deafTo.Store(0)
	}
}

func (m *mesh) snapshot(i int) disk.Image { return m.nodes[i].disk.Snapshot(m.fork()) }

// swap gives a stopped node another disk, and a new reader who needs all of the stream from it.
func (m *mesh) swap(i int, kind string, image disk.Image) {
	m.note("%s disk at %d", kind, i)
	m.insert(i, image)
	m.follow("the reader of the "+kind+" disk", i)
}

func (m *mesh) empty(i int) { m.swap(i, "empty", m.snapshot(i).WithoutFolders()) }

func (m *mesh) damage(i int) {
	image := m.snapshot(i)
	image.Damage(".seg", 3, m.fork())
	image.Damage(".state", 1, m.fork())
	m.swap(i, "damaged", image)
}

// trouble turns a disk's fault on for a while.
func (m *mesh) trouble(kind string, fault *atomic.Bool, during func()) {
	m.note("%s", kind)
	fault.Store(true)
	during()
	fault.Store(false)
}

// barred waits, during which the node may accept nothing new.
func (m *mesh) barred(i int, seconds float64, why string) {
	from := m.now()
	// The usual publishers are stuck on older updates, so they would not show a breach.
	ctx, stop := context.WithCancel(m.ctx)
	p := m.newPublisher(ctx, "probe", func() int { return i })
	m.clients.Go(p.impatient)
	m.about(seconds)
	stop()
	m.with(func(r *history.Record) {
		r.Bars = append(r.Bars, history.Bar{Node: i, From: from, To: m.now(), Why: why})
	})
}

// resumes returns just after the acceptance of an update that is yet to be offered. The post has 30 s, and twice
// the time that its log takes over the cut in case it must refill.
func (m *mesh) resumes() {
	from := m.now()
	var limit time.Duration
	m.with(func(r *history.Record) { limit = time.Duration((30 + 2*m.volume/r.Cut()) * float64(time.Second)) })
	for done := false; !done && sleep(m.ctx, time.Millisecond); {
		m.with(func(*history.Record) { done = m.freshest > from })
		if !done && m.now()-from > limit {
			m.surprise("nothing new was accepted for %v", limit.Round(time.Second))
			m.noteStatus()
			return
		}
	}
	m.note("accepting after %.1f s", (m.now() - from).Seconds())
}

// spreads waits, with the post down, until every tablet's reader has every accepted update. The backlogs
// are short, so it allows only the 60 s that `eventual` gives to any.
func (m *mesh) spreads() {
	outage := history.Outage{From: m.now()}
	for short := true; short && outage.To-outage.From < history.Settling && sleep(m.ctx, time.Second); {
		m.with(func(r *history.Record) {
			outage.To = min(m.now(), outage.From+history.Settling)
			short = slices.ContainsFunc(r.Readings, func(reading *history.Reading) bool { return r.Lacked(reading, outage.To) > 0 })
		})
	}
	m.note("waited %.0f s for the stream to spread", (outage.To - outage.From).Seconds())
	m.with(func(r *history.Record) { r.Outages = append(r.Outages, outage) })
}

// setRate changes a link, both ways.
func (m *mesh) setRate(link int, rate float64) {
	m.note("link %v carries %.0f", pairs[link], rate)
	m.airTimes[link].Store(int64(float64(time.Second) / rate))
	m.with(func(r *history.Record) { r.Links[link].Rate = rate * (1 - loss) })
}

func (m *mesh) promote(i int) {
	m.with(func(r *history.Record) { r.Post = i })
	out, err := m.command(m.ctx, "promote", "--node", m.nodes[i].address()).CombinedOutput()
	m.note("promote %d: %s", i, out)
	if err != nil && m.ctx.Err() == nil {
		m.surprise("promote on node %d: %v: %s", i, err, out)
	}
}

// publishAt moves the even and the odd publishers.
func (m *mesh) publishAt(even, odd int) {
	m.targets[0].Store(int32(even))
	m.targets[1].Store(int32(odd))
}

// noteStatus helps to explain a failure. No check reads it.
func (m *mesh) noteStatus() {
	for i, n := range m.nodes {
		ctx, stop := context.WithTimeout(m.ctx, 2*time.Second)
		out, _ := m.command(ctx, "status", "--node", n.address()).CombinedOutput() // an error is in the output
		stop()
		m.note("status of %d:\n%s", i, out)
	}
}
