package core

import (
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/seal"
	"tidecast/internal/protocol/watch"
)

// findingLife is how long a node reports damage or forged data after the last that it has found.
const findingLife = time.Hour

// Room tells how many bytes the disk has free.
type Room func() (free int64, known bool)

// Watch holds what the tablets have reported, on the post.
func (n *Node) Watch() *watch.Watch { return n.parties[watchParty].(*watch.Watch) }

// watched is the node as its Watch sees it.
type watched struct {
	*Node
	id    site.ID
	room  Room
	found *findings
}

// findings are faults that the node puts right by itself. An alarm that stood for good would hide the next one.
type findings struct{ damage, forgeries finding }

type finding struct {
	count uint64
	until time.Duration
}

// isRecent takes the count so far, and reports whether it has risen within findingLife.
func (f *finding) isRecent(now time.Duration, count uint64) bool {
	if count != f.count {
		f.count, f.until = count, now+findingLife
	}
	return now < f.until
}

func (w watched) Leads() bool   { return w.leads() }
func (w watched) Pace() float64 { return w.gauge.Pulse.Pace }

func (w watched) Head() uint64 { return w.gauge.Pulse.Head }

func (w watched) SentBetween(first, last uint64) time.Duration {
	return w.ledger.SentBetween(first, last)
}

func (w watched) Post() site.ID { return w.ledger.Status(w.now).Post }

func (w watched) Witnesses() int {
	status := w.ledger.Status(w.now)
	if !slices.Contains(status.Panel, w.id) {
		return 0
	}
	return len(slices.DeleteFunc(status.Panel, func(id site.ID) bool { return id == status.Post }))
}

func (w watched) LastFrame(port control.Port) time.Duration { return w.ports[port].leftAt }

func (w watched) Word() watch.Word {
	f := &w.freshness
	word := watch.Word{Made: f.made.at, Came: f.cameAt, Stamp: time.Duration(f.stamp) * admit.StampUnit, Epoch: uint16(f.epoch)}
	if f.stamp > 0 && f.epoch == w.ledger.Epoch() {
		word.HeardUntil = f.heardUntil
	}
	return word
}

// Links leaves out those whose frames have lain in the socket of a frozen node.
func (w watched) Links() (links []watch.Link) {
	for _, p := range w.ports {
		if p != nil && p.joined && w.now-p.leftAt < longestWay {
			links = append(links, watch.Link{Peer: p.session.Peer().ID, Rate: w.sendRate(p)})
		}
	}
	return links
}

func (w watched) NewLife() (life uint16) {
	_ = binary.Read(w.sealing.Random, binary.BigEndian, &life) // the node's source never fails
	return life
}

func (w watched) LogBytes() int64 { return w.ledger.Status(w.now).Bytes }

func (w watched) Remarks() (remarks []watch.Remark) {
	for _, id := range w.Twins() {
		remarks = append(remarks, watch.Remark{Kind: watch.Twin, About: id})
	}
	for _, stranger := range w.Strangers() {
		remark := watch.Remark{Kind: watch.OtherWire, About: stranger.ID, Wire: uint8(stranger.Wire)}
		if stranger.ByPolicy() {
			remark.Kind = watch.OtherPolicy
		} else if stranger.Wire == seal.Version {
			remark.Kind = watch.OtherLevels
		}
		remarks = append(remarks, remark)
	}
	return remarks
}

func (w watched) Uphill(port control.Port) float64 {
	if !w.gauge.Uphill(w.now, port) {
		return 0
	}
	if w.gauge.Idle() { // losses alone can talk an idle link's rate down to a few frames a second
		return max(w.view.Links[port].Goodput, assume.SlowestLink)
	}
	return w.view.Links[port].Goodput
}

func (w watched) Condition() (watch.Report, bool) {
	if !w.leads() && !w.freshness.knowsHead(w.now) {
		return watch.Report{}, false
	}
	pulse, log := &w.gauge.Pulse, w.ledger.Status(w.now)
	report := watch.Report{ID: w.id, Build: w.Build(), Behind: pulse.Head - min(pulse.Prefix, pulse.Head) + log.Lacking, Intake: pulse.Intake}
	report.Shed, report.Added = w.ledger.Shed(), w.sealing.Card.Added
	report.SetTrouble(w.gauge.Trouble())
	set := func(flag watch.Flags, when bool) {
		if when {
			report.Flags |= flag
		}
	}
	if stale, _ := w.Stale(w.now); report.Behind > 0 && (!stale.Known || stale.Age >= watch.LeastLag) {
		report.Flags, report.Lag, report.Lacks = watch.Lagging, stale.Age, w.ledger.FirstLacking()
		set(watch.CatchingUp, pulse.CatchingUp)
		set(watch.Returned, report.Lacks < w.freshness.missed)
	}
	set(watch.DiskFailing, log.DiskTrouble != "")
	set(watch.Damaged, w.found.damage.isRecent(w.now, log.Damaged))
	set(watch.Forgeries, w.found.forgeries.isRecent(w.now, log.Forged+w.trail.spoilt))
	set(watch.Spare, log.Role == ledger.RoleSpare)
	if w.room != nil {
		free, known := w.room()
		report.Free = free
		set(watch.Trimming, log.Role == ledger.RoleTablet)
		set(watch.RoomKnown, known)
	}
	return report, true
}
