package sim

import (
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
)

// What follows lets tests and the campaign look at a run, and do to it what no scenario can say.

// Node returns a node's protocol core and the time on its clock, or nil while it is down. The node is
// stepped afterwards, so the caller may also give it inputs.
func (s *Sim) Node(node int) (*core.Node, time.Duration) {
	h := s.hosts[node]
	h.stir()
	return h.node, h.clock()
}

// Cursor is the last update that a node's application has received.
func (s *Sim) Cursor(node int) ledger.Cursor { return s.hosts[node].reader.cursor }

// Accepted counts the updates that the publisher has had acknowledged.
func (s *Sim) Accepted() uint64 {
	return s.publisher.usual.window.Settled + s.publisher.urgent.window.Settled
}

// Disk returns a node's disk, until it restarts on an empty one. Use FailDisk to give it faults.
func (s *Sim) Disk(node int) *vfs.Sim { return s.hosts[node].disk.files }

// FailDisk has fault decide each operation on a node's disk. nil mends it.
func (s *Sim) FailDisk(node int, fault vfs.Fault) { s.hosts[node].disk.fault = fault }

// FillDisk leaves a node's disk no free space, or gives it back the scenario's capacity.
func (s *Sim) FillDisk(node int, full bool) {
	d := &s.hosts[node].disk
	if s.CrowdDisk(node, 0); full {
		d.files.SetCapacity(max(d.files.Used(), 1))
	}
	d.setUnwritable(full, d.readOnly)
}

// CrowdDisk has other files leave a node's disk that share of its size free, or with 0 removes them.
func (s *Sim) CrowdDisk(node int, free float64) {
	capacity := s.scenario.Disk.CapacityBytes()
	if free > 0 {
		capacity = max(int64(float64(s.Disk(node).Used())/(1-free)), 1)
	}
	s.Disk(node).SetCapacity(capacity)
}

// ProtectDisk makes a node's disk read-only, as a worn card makes itself, or writable again.
func (s *Sim) ProtectDisk(node int, readOnly bool) {
	d := &s.hosts[node].disk
	d.setUnwritable(d.full, readOnly)
}

// ReadLatest starts or ends a second application at a node, which wants only what is new.
func (s *Sim) ReadLatest(node int, reading bool) {
	h, log := s.hosts[node], s.recorder.LatestReader(node)
	if h.latestReader = nil; !reading {
		log.Notice(s.now, record.Left, 0)
		return
	}
	log.Notice(s.now, record.Joined, 0)
	h.latestReader = &reader{record: log, latest: &ledger.Latest{}}
	h.stir()
}

// FreezeReader stops or restarts a node's application, and leaves the node running.
func (s *Sim) FreezeReader(node int, frozen bool) {
	s.hosts[node].record(map[bool]record.FaultKind{true: record.Frozen, false: record.Thawed}[frozen], "")
	s.hosts[node].reader.frozen = frozen
	s.hosts[node].stir()
}

// Inject hands a running node a frame as if from a peer, past all the air's rules.
func (s *Sim) Inject(from, to int, frame []byte) {
	if h := s.hosts[to]; h.running() {
		defer h.catch()
		h.node.Receive(h.clock(), radio.Addr(from), append([]byte(nil), frame...))
		h.stir()
	}
}
