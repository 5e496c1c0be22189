package sim

import (
	"errors"
	"math/rand/v2"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/warm"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
)

const (
	// longestUptime bounds where a node's monotonic clock starts.
	longestUptime = 30 * 24 * time.Hour
	corruptBits   = 3
	// promoteWait is how long `tidecast promote` watches its node. It then says that the promotion stands.
	promoteWait = time.Minute
)

// apply does to the nodes what an event says. The world has already done the rest.
func (s *Sim) apply(event scenario.Event) {
	if event.Do == scenario.Promote {
		s.promote(event.Spare)
	}
	for _, node := range event.Nodes {
		s.hosts[node].suffer(event)
	}
}

func (h *host) suffer(event scenario.Event) {
	defer h.catch()
	switch event.Do {
	case scenario.Crash:
		h.crash()
	case scenario.PowerLoss:
		h.crash()
		h.disk.files.PowerLoss()
	case scenario.Restart:
		h.crash()
		switch event.Disk {
		case scenario.DiskEmpty:
			h.damage(h.disk.replace)
		case scenario.DiskOld:
			h.damage(func() { h.disk.files.Restore(h.snapshot) })
		}
		h.start()
	case scenario.Snapshot:
		h.snapshot = h.disk.files.Snapshot()
	case scenario.Corrupt:
		h.damage(h.corrupt)
	case scenario.Pause:
		h.pause()
	case scenario.Resume:
		h.resume()
	}
}

// promote gives the operator's word.
func (s *Sim) promote(spare *int) {
	if spare != nil && s.hosts[*spare] != s.publisher.post {
		h := s.hosts[*spare]
		s.publisher.follower.Direct(*spare)
		s.publisher.moveTo(h)
		h.identity = h.identity.AsSpare(s.hosts[0].identity)
	}
	h := s.publisher.post
	defer h.catch()
	h.promoting, h.promotedIn = true, 0
	h.repeatPromotion()
}

// repeatPromotion gives the word to a running node. An operator would give it again to one that was
// down, or that died before its term began. One life hears it once, and must not lose it.
func (h *host) repeatPromotion() {
	if !h.promoting || !h.running() || h.promotedIn == h.lives {
		return
	}
	h.promotedIn, h.promotedAt = h.lives, h.now
	if err := h.node.Ledger().Promote(h.clock()); errors.Is(err, ledger.ErrNoPostKey) {
		h.crash() // a spare reads its new key when it starts
		h.start()
	} else if err != nil {
		h.fail(err)
	}
	h.stir()
}

// start begins a life of a node that is down.
func (h *host) start() {
	defer h.catch()
	s := h.sim
	h.lives, h.forced = h.lives+1, 0
	random := s.scenario.Random(scenario.ForNodes, uint64(h.number), h.lives)
	h.offset += time.Duration(rand.New(random).Int64N(int64(longestUptime))) - h.clock()
	radio := &antenna{h.end, h}
	h.end.Start(radio)
	node, err := core.New(h.clock(), h.install(core.Config{
		Ledger:     h.watchErasures(h.ledgerConfig()),
		Radio:      radio,
		MaxLinks:   s.scenario.Radio.MaxLinks,
		Random:     random,
		Policy:     s.policy,
		MinRate:    s.options.MinRate,
		Primitives: s.primitives(),
	}))
	if err != nil {
		h.fail(err)
		return
	}
	h.node, h.scanAt = node, h.end.NextScan(h.now)
	h.noteForcedAtStart()
	h.signLaterFact()
	h.reconnect()
	h.witness.forget()
	h.witness.inspect(h) // opening the log syncs it
	h.markChanged()
	h.stir()
	h.repeatPromotion()
}

// crash kills the node, perhaps in the middle of a write.
func (h *host) crash() {
	if h.node == nil {
		return
	}
	h.past = h.counters()
	if h.promotedIn == h.lives && !h.paused && h.now-h.promotedAt > promoteWait {
		h.promoting = false
	}
	h.disk.interrupt()
	if h.sim.publisher.post == h {
		h.sim.publisher.hangUp(record.Unknown)
	}
	h.powerOff()
}

func (h *host) powerOff() {
	h.end.Stop()
	h.footprint = warm.Footprint{}
	h.node, h.paused, h.stirred, h.backlog, h.timer = nil, false, false, nil, scenario.Never
	h.markChanged()
}

func (h *host) pause() {
	if h.running() {
		h.paused, h.disk.pausedAt, h.timer = true, h.now, scenario.Never
		h.end.Pause(true)
		h.markChanged()
	}
}

func (h *host) resume() {
	if !h.paused {
		return
	}
	h.paused, h.disk.resumedAt = false, h.now
	h.end.Pause(false)
	h.markChanged()
	// A real process may notice either first: its timers, or what waits in its socket.
	if scenario.Draw(h.sim.scenario.Seed, scenario.ForFaults, uint64(h.number), uint64(h.now))%2 == 0 {
		h.step()
	}
	for _, input := range h.backlog {
		input()
	}
	h.backlog = nil
	h.stir()
	h.repeatPromotion()
}

// counters returns the totals of all the node's lives.
func (h *host) counters() core.Counters {
	total := h.past
	if h.node != nil {
		life := h.node.Counters()
		total.Spoken += life.Spoken
		total.Overheard += life.Overheard
		total.Convictions += life.Convictions
		total.DataReceived += life.DataReceived
		total.DataWasted += life.DataWasted
	}
	return total
}
