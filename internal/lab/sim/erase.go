package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// proofInFlight is how long before an erase a fault may have taken the other copy, unknown to any node. That copy was
// read first, and the word of it had still to cross the mesh.
const proofInFlight = 3 * time.Second

// rollTime is how long a node may take to hear of the room on a disk that has come in reach.
const rollTime = 5 * time.Second

// watchErasures has the run fail as soon as a node deletes the last readable copy of an accepted packet, or the last
// but one on a site with room for two. It needs small segments, since no other is ever shed, and one worker, since it looks at every disk.
func (h *host) watchErasures(config ledger.Config) ledger.Config {
	if config.SegmentPackets = h.sim.options.Storage.SegmentPackets; config.SegmentPackets > 0 && h.sim.options.Workers == 1 {
		config.FS = watchedDisk{h.disk.files, h}
	}
	return config
}

type watchedDisk struct {
	*vfs.Sim
	host *host
}

func (d watchedDisk) Remove(name string) error {
	prefix, first, isSegment := segmentOf(name)
	if !isSegment || prefix != "" || d.host.node == nil {
		return d.Sim.Remove(name)
	}
	h := d.host
	packets := h.suppliable(first)
	var err error
	written := h.removedBy(func() { err = d.Sim.Remove(name) }, h.disk.shed, first)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		maps.Copy(packets, h.shedFromMemory(first, written))
	}
	if err != nil {
		return err
	}
	holders := map[uint64]int{}
	for _, other := range h.sim.hosts {
		lacking := maps.Clone(packets)
		maps.DeleteFunc(lacking, func(n uint64, _ []byte) bool { return holders[n] >= 2 })
		other.dropHeld(lacking, first, other == h)
		for n := range packets {
			if lacking[n] == nil {
				holders[n]++
			}
		}
	}
	for n := first; n < first+h.sim.options.Storage.SegmentPackets; n++ {
		p, err := packet.Parse(packets[n])
		if err != nil || holders[n] >= 2 {
			continue
		}
		var loss strike
		for _, other := range h.sim.hosts {
			if s := other.disk.struck[copyOf{p.Term, n}]; s.at > loss.at {
				loss = s
			}
		}
		if holders[n] == 1 {
			if loss.at == 0 && h.disk.roomFor > rollTime && h.hasRoomInReach() && h.node.Ledger().InHistory(n, packets[n]) {
				panic(fmt.Errorf("it has left one copy of packet %d, though the site has room for two", n))
			}
			continue
		}
		if loss.at == 0 || !h.disk.mayTrustProof(loss.at, h.now) {
			panic(fmt.Errorf("it has deleted the last copy of packet %d", n))
		}
		h.sim.taken.Add(loss.updates)
	}
	return nil
}

// mayTrustProof reports whether the node may still act on word of a copy that has been lost: just after the loss, or
// just after a pause that had begun by then.
func (d *disk) mayTrustProof(lost, now time.Duration) bool {
	return now <= lost+proofInFlight || d.pausedAt <= lost+proofInFlight && now <= d.resumedAt+proofInFlight
}

// strike is when a fault last destroyed a copy of a packet, and the updates that need it.
type strike struct {
	at      time.Duration
	updates store.Span
}

// suppliable returns the marked packets that the node has synced of a segment.
func (h *host) suppliable(first uint64) map[uint64][]byte {
	packets := map[uint64][]byte{}
	log := h.logIn(h.disk.files.Synced())
	end := min(first+h.sim.options.Storage.SegmentPackets, h.node.Ledger().Status(h.clock()).Marked)
	for n := first; n < end; n++ {
		if raw := log.Read(n, nil); raw != nil && !h.neverOffered(n, raw) {
			packets[n] = raw
		}
	}
	return packets
}

// offered is how far a node has let its neighbours have the last term that it led, and in which life.
type offered struct{ life, epoch, end uint64 }

// noteOffered follows each step.
func (h *host) noteOffered() {
	l, o := h.node.Ledger(), &h.disk.offered
	if l.Leads() && o.epoch != l.Epoch() {
		*o = offered{life: h.lives, epoch: l.Epoch()}
	}
	if o.epoch == l.Epoch() {
		o.end = l.Missing(o.end)
	}
}

// neverOffered reports a packet that this post was still syncing as its term ended. It can have had no receipt, and
// the mark that lies beyond it is another history's.
func (h *host) neverOffered(n uint64, raw []byte) bool {
	p, err := packet.Parse(raw)
	o := h.disk.offered
	return err == nil && o.life == h.lives && p.Term.Nonce == o.epoch && n >= o.end && !h.node.Ledger().InHistory(n, raw)
}

// dropHeld leaves only the packets of a segment that this node's disk has not synced.
func (h *host) dropHeld(packets map[uint64][]byte, first uint64, branchesOnly bool) {
	disk := h.disk.files.Synced()
	names, _ := disk.List() // this view never fails
	for _, name := range names {
		if prefix, start, ok := segmentOf(name); ok && start == first && (prefix != "" || !branchesOnly) {
			log := h.logIn(vfs.Prefixed(disk, prefix))
			for n, raw := range packets {
				if bytes.Equal(log.Read(n, nil), raw) {
					delete(packets, n)
				}
			}
		}
	}
}
