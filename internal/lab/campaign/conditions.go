package campaign

import (
	"bytes"
	"cmp"
	"fmt"
	"syscall"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// Conditions is the part of a trial that the scenario's format cannot say.
type Conditions struct {
	StandIn bool `yaml:"stand_in"`
	// MixReleases is that of sim.Options.
	MixReleases bool `yaml:"mix_releases,omitempty"`
	// UrgentEvery is that of sim.Options.
	UrgentEvery uint64 `yaml:"urgent_every,omitempty"`
	// Teams is that of sim.Options.
	Teams int `yaml:"teams,omitempty"`
	// RetryReports is that of sim.Options.
	RetryReports int `yaml:"retry_reports,omitempty"`
	// DrawnKeys is that of sim.Options.
	DrawnKeys bool `yaml:"drawn_keys,omitempty"`
	// SegmentPackets and Quotas are those of sim.Storage.
	SegmentPackets uint64        `yaml:"segment_packets,omitempty"`
	Quotas         map[int]int64 `yaml:"quotas,omitempty,flow"`
	// Faults at one time happen in this order.
	Faults []Fault `yaml:"faults,omitempty"`
}

// Fault is one trouble, or one thing that an operator does. Only the fields of its kind are set.
type Fault struct {
	At time.Duration `yaml:"at"`
	// Until ends a fault that lasts. Without it, the fault lasts for good.
	Until time.Duration `yaml:"until,omitempty"`
	Do    FaultKind     `yaml:"do"`
	Node  int           `yaml:"node"`
	Peer  int           `yaml:"peer,omitempty"`
	// Every is how many calls are made for each that fails.
	Every int `yaml:"every,omitempty"`
	// Free is the share of a crowded disk that other files leave, or of the time that a starved node runs.
	Free float64 `yaml:"free,omitempty"`
	// By is how far a wall clock is set forward, the beat of a starved node, or the time of a slow card's sync.
	By time.Duration `yaml:"by,omitempty"`
	// Stick names a USB stick, from 1.
	Stick int `yaml:"stick,omitempty"`
	// Book is under sim.Books, and 0 for none.
	Book int `yaml:"book,omitempty"`
	// Places are shares of the stream so far.
	Places []float64 `yaml:"places,omitempty,flow"`
}

// FaultKind is what a fault does.
type FaultKind string

// The kinds of fault.
const (
	FullDisk         FaultKind = "full_disk"
	CrowdedDisk      FaultKind = "crowded_disk"
	ReadOnlyDisk     FaultKind = "read_only_disk"
	LatestReader     FaultKind = "latest_reader"
	FailingSyncs     FaultKind = "failing_syncs"
	FailingWrites    FaultKind = "failing_writes"
	FrozenReader     FaultKind = "frozen_reader"
	Starved          FaultKind = "starved"
	SlowCard         FaultKind = "slow_card"
	OneWay           FaultKind = "one_way" // the peer does not hear the node
	Noise            FaultKind = "noise"   // one frame in five is damaged, replayed or replaced
	Poser            FaultKind = "poser"   // a member forges one group frame in twenty
	NoGroupFrames    FaultKind = "no_group_frames"
	ReuseKey         FaultKind = "reuse_key"
	ReuseKeyNextPost FaultKind = "reuse_key_at_next_post"
	RetryOld         FaultKind = "retry_old"
	Rot              FaultKind = "rot" // on every disk but the node's, or on that too once it has filled the stick
	Export           FaultKind = "export"
	Import           FaultKind = "import"
	Usurp            FaultKind = "usurp"
	Mislead          FaultKind = "mislead"
	Revoke           FaultKind = "revoke"
	SetClock         FaultKind = "set_clock"
	SetBook          FaultKind = "set_book"
)

// staging turns faults into the options of one run.
type staging struct {
	Trial
	options sim.Options
	tampers []sim.Tamper
	sticks  map[int]*vfs.Sim
}

// Options returns the options for one run of the trial.
func (t Trial) Options() (sim.Options, error) {
	s := staging{Trial: t, sticks: map[int]*vfs.Sim{}, options: sim.Options{
		Workers: 1, Scrutiny: true, StandIn: t.StandIn, UrgentEvery: t.UrgentEvery, RetryReports: t.RetryReports, CheckSticks: true,
		Teams: t.Teams, DrawnKeys: t.DrawnKeys, MixReleases: t.MixReleases, Storage: sim.Storage{SegmentPackets: t.SegmentPackets, Quotas: t.Quotas},
	}}
	for _, f := range t.Faults {
		if min(f.Node, f.Peer) < 0 || max(f.Node, f.Peer) >= t.Scenario.Nodes {
			return sim.Options{}, fmt.Errorf("the fault at %v names a node that the scenario does not have", f.At)
		}
		if err := s.stage(f); err != nil {
			return sim.Options{}, err
		}
	}
	s.options.Tamper = sim.Tampers(s.tampers...)
	return s.options, nil
}

func (s *staging) stage(f Fault) error {
	once := func(do func(*sim.Sim)) { s.options.Actions = append(s.options.Actions, sim.Action{At: f.At, Do: do}) }
	lasting := func(set func(run *sim.Sim, on bool)) {
		if once(func(run *sim.Sim) { set(run, true) }); f.Until > 0 {
			s.options.Actions = append(s.options.Actions, sim.Action{At: f.Until, Do: func(run *sim.Sim) { set(run, false) }})
		}
	}
	failing := func(fault vfs.Fault) {
		lasting(func(run *sim.Sim, on bool) {
			if run.FailDisk(f.Node, nil); on {
				run.FailDisk(f.Node, fault)
			}
		})
	}
	if f.Stick > 0 && s.sticks[f.Stick] == nil {
		s.sticks[f.Stick] = vfs.NewSim(0)
	}
	stick := s.sticks[f.Stick]
	if stick == nil && (f.Do == Export || f.Do == Import) {
		return fmt.Errorf("the %s at %v needs a stick", f.Do, f.At)
	}
	for node := range s.Scenario.Nodes {
		if f.Do == Noise || f.Do == OneWay && node == f.Node {
			s.options.Actions = append(s.options.Actions, sim.Jam(node, f.At, cmp.Or(f.Until, scenario.Never)))
		}
	}
	switch f.Do {
	case FullDisk:
		lasting(func(run *sim.Sim, on bool) { run.FillDisk(f.Node, on) })
	case CrowdedDisk:
		if !(f.Free > 0 && f.Free < 1) {
			return fmt.Errorf("the %s at %v needs free, between 0 and 1", f.Do, f.At)
		}
		lasting(func(run *sim.Sim, on bool) {
			if run.CrowdDisk(f.Node, 0); on {
				run.CrowdDisk(f.Node, f.Free)
			}
		})
	case ReadOnlyDisk:
		lasting(func(run *sim.Sim, on bool) { run.ProtectDisk(f.Node, on) })
	case LatestReader:
		lasting(func(run *sim.Sim, on bool) { run.ReadLatest(f.Node, on) })
	case FailingSyncs:
		failing(failEvery(vfs.OpSync, f.Every))
	case FailingWrites:
		failing(failEvery(vfs.OpWrite, f.Every))
	case FrozenReader:
		lasting(func(run *sim.Sim, on bool) { run.FreezeReader(f.Node, on) })
	case Starved:
		if f.Until == 0 || f.By < time.Millisecond || !(f.Free > 0 && f.Free < 1) {
			return fmt.Errorf("the %s node at %v needs until, by, and free between 0 and 1", f.Do, f.At)
		}
		s.options.Actions = append(s.options.Actions, sim.Starve(f.Node, f.At, f.Until, f.By, f.Free)...)
	case SlowCard:
		if f.Until == 0 { // a run ends only after its last action
			return fmt.Errorf("the %s at %v needs until", f.Do, f.At)
		}
		s.options.Actions = append(s.options.Actions, sim.SlowCard(f.Node, f.At, f.Until, f.By)...)
	case OneWay:
		s.tampers = append(s.tampers, sim.OneWay(f.Node, f.Peer, f.At, cmp.Or(f.Until, scenario.Never)))
	case Noise:
		s.options.StandIn = false // only the cipher can tell a forged frame
		s.tampers = append(s.tampers, sim.Noise(s.Scenario, 0.2, f.At, cmp.Or(f.Until, scenario.Never)))
	case Poser:
		s.tampers = append(s.tampers, sim.Poser(0.05, f.At, cmp.Or(f.Until, scenario.Never)))
	case NoGroupFrames:
		s.tampers = append(s.tampers, sim.NoGroupFrames(f.At, cmp.Or(f.Until, scenario.Never)))
	case ReuseKey, ReuseKeyNextPost:
		once(func(run *sim.Sim) { run.ReuseKey(f.Do == ReuseKeyNextPost) })
	case RetryOld:
		once((*sim.Sim).RetryOld)
	case SetBook:
		if f.Book < 0 || f.Book >= sim.Books {
			return fmt.Errorf("the %s at %v needs a book from 0 to %d", f.Do, f.At, sim.Books-1)
		}
		once(func(run *sim.Sim) { run.SetBook(f.Book) }) // no post may be accepting
	case Rot:
		once(func(run *sim.Sim) { s.rot(run, f, stick) })
	case Export:
		once(func(run *sim.Sim) { _ = run.Export(f.Node, stick) }) // it may have nothing, or a log that cannot be read
	case Import:
		once(func(run *sim.Sim) { _ = run.Import(f.Node, stick) }) // its disk may be failing
	case Usurp:
		once(func(run *sim.Sim) { run.Usurp(f.Node) })
	case Mislead:
		once(func(run *sim.Sim) { run.Mislead(f.Node) })
	case SetClock:
		once(func(run *sim.Sim) { run.SetClock(f.Node, f.By) })
	case Revoke:
		once(func(run *sim.Sim) { run.Revoke(f.Node, run.Post()) })
	default:
		set, err := stageUnreadable(f)
		lasting(set)
		return err
	}
	return nil
}

func failEvery(op vfs.Op, every int) vfs.Fault {
	calls := 0
	return func(seen vfs.Op, _ string) error {
		if seen != op {
			return nil
		}
		if calls++; calls%max(every, 1) != 0 {
			return nil
		}
		return syscall.EIO
	}
}

// rot flips bits of the same few packets in every copy but one.
func (s *staging) rot(run *sim.Sim, f Fault, stick *vfs.Sim) {
	kept := run.Disk(f.Node)
	if stick != nil && run.Export(f.Node, stick) == nil {
		kept = stick
	}
	for _, place := range f.Places {
		n := uint64(place * float64(run.Accepted()))
		good := sim.Stored(kept, n)
		// Only a whole block is sure to be of use to others.
		if good == nil || sim.Stored(kept, packet.BlockStart(n)) == nil || sim.Stored(kept, packet.BlockStart(n)+packet.BlockSize-1) == nil {
			continue
		}
		for node := range s.Scenario.Nodes {
			if run.Disk(node) != kept && bytes.Equal(sim.Stored(run.Disk(node), n), good) {
				_ = run.Rot(node, n) // a disk that fails its writes is spared
			}
		}
	}
}
