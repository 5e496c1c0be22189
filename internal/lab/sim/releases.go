package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/watch"
	"tidecast/internal/protocol/wire"
)

// With Options.MixReleases, each start of a node tosses a coin for this release or a later one. So nodes are upgraded and rolled
// back as faults restart them. A later one adds unknown fields to all that it says, sends unknown messages and sections, and as a post
// or spare signs unknown facts. Nodes of this release must keep every promise beside it, and pass on what they cannot read.

const (
	laterBuild = "later"
	// laterFields has tags that no release uses.
	laterFields = wire.Added("\xf8\x7f\x2a\xf2\x7f\x02hi")
	laterTopic  = 60_000
	// factPatience is the seconds for which a node may lack a fact that a neighbour has.
	factPatience = 10
)

var laterLevels = level.Range{Oldest: level.Spoken.Oldest, Newest: level.Spoken.Newest + 1}

// Crossings counts what this release has carried for a later one.
type Crossings struct {
	// Messages and Pulses were passed on with their unknown fields. Skipped counts the unknown messages and sections that came.
	Messages, Pulses, Skipped int
	// Reports and Facts count, at each second, those with unknown fields at the post, and the unknown ones that nodes hold.
	Reports, Facts int
}

// release is what a host runs in this life.
type release struct {
	later bool
	// pulses has every stamp that has come, and whether it came with unknown fields.
	pulses    map[stamped]bool
	lacksFact int // for so many seconds
	Crossings
	err error
}

type stamped struct {
	stamp uint64
	later bool
}

func stampOf(p *wire.Pulse) stamped {
	return stamped{p.Stamp, strings.Contains(string(p.Added), string(laterFields))}
}

func (c *Crossings) add(more Crossings) {
	*c = Crossings{c.Messages + more.Messages, c.Pulses + more.Pulses, c.Skipped + more.Skipped, c.Reports + more.Reports, c.Facts + more.Facts}
}

// Crossings sums those of all nodes.
func (s *Sim) Crossings() (all Crossings) {
	for _, h := range s.hosts {
		all.add(h.release.Crossings)
	}
	return all
}

// install chooses the release of a life that is about to begin.
func (h *host) install(config core.Config) core.Config {
	if !h.sim.options.MixReleases {
		return config
	}
	later := scenario.Draw(h.sim.scenario.Seed, scenario.ForNodes, uint64(h.number), h.lives, 0)%2 == 0
	if behind := h.sim.options.StayBehind; behind != nil {
		later = !slices.Contains(behind, h.number)
	}
	h.release = release{later: later, pulses: map[stamped]bool{}, Crossings: h.release.Crossings, err: h.release.err}
	if config.Primitives = (tapped{config.Primitives, &h.release}); later {
		config.Build, config.Levels, config.Ledger.Added = laterBuild, laterLevels, laterFields
	}
	return config
}

// signLaterFact follows a start.
func (h *host) signLaterFact() {
	if h.release.later {
		body := fmt.Appendf(nil, "node %d, life %d", h.number, h.lives)
		_ = h.node.Ledger().SignEnvelope(h.clock(), authority.Envelope{Topic: laterTopic, Body: body}) // a tablet cannot
	}
}

// checkRelease runs each second.
func (h *host) checkRelease() error {
	r := &h.release
	if !h.sim.options.MixReleases || !h.running() || r.err != nil {
		return r.err
	}
	for _, c := range h.node.Watch().Contacts() {
		if c.Build != laterBuild {
			continue
		}
		want := watch.Report{Added: laterFields.WithLevels(laterLevels)}
		if want.SetTrouble(c.Trouble()); c.Added != want.Added {
			return fmt.Errorf("member %d's report came with the added fields %x", c.ID, c.Added)
		}
		r.Reports++
	}
	own, lacking := h.laterFacts(), false
	for _, link := range h.node.Status(h.clock()).Links {
		if peer := h.sim.hosts[link.Peer.ID]; peer.running() && link.Silence < time.Second {
			lacking = lacking || slices.ContainsFunc(peer.laterFacts(), func(fact string) bool { return !slices.Contains(own, fact) })
		}
	}
	if r.lacksFact++; !lacking {
		r.lacksFact = 0
	} else if r.lacksFact > factPatience {
		return fmt.Errorf("for %d s it has lacked a later release's fact that a neighbour has", factPatience)
	}
	if !r.later {
		r.Facts += len(own)
	}
	return nil
}

func (h *host) laterFacts() (bodies []string) {
	keys := h.node.Ledger().Keys()
	for _, e := range slices.Concat(keys.Envelopes(laterTopic), keys.RevokedEnvelopes(laterTopic)) {
		bodies = append(bodies, string(e.Body))
	}
	return bodies
}
