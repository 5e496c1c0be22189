package sim

import (
	"fmt"

	"tidecast/internal/base/packet"
)

// An idle post makes at most a packet a second to tell the time, and the sweeps of pages that it still owes.
const (
	idleRate = 1
	// A sweep may be under way when a mend calls for two more. Empty packets fill up to the start of each.
	idleSweeps = 3
)

// idleness follows the packets that a node has had marked since its last update.
type idleness struct {
	epoch, delivered, marked uint64
	written                  uint64 // beyond idleRate
	writing                  bool   // in the last second
}

// checkIdle is due each second. It fails a post that goes on writing while nothing is published.
func (h *host) checkIdle() error {
	if !h.running() || !h.node.Ledger().Leads() {
		h.idle = idleness{}
		return nil
	}
	log, last := h.node.Ledger(), h.idle
	h.idle = idleness{epoch: log.Epoch(), delivered: log.Delivered(), marked: log.MarkedPackets()}
	if waiting, _ := log.Waiting(); waiting > 0 || h.idle.epoch != last.epoch || h.idle.delivered != last.delivered {
		return nil
	}
	var more uint64
	for n := last.marked + idleRate; n < h.idle.marked; n++ {
		if p, err := packet.Parse(h.witness.synced(n)); err == nil && (p.Page || isEmpty(p)) {
			more++
		}
	}
	h.idle.written, h.idle.writing = last.written+more, more > 0
	if sweep := packet.PageSlot + packet.BlockSize + 2*uint64(log.TableWeight()/h.sim.capacity); h.idle.written > idleSweeps*sweep {
		return fmt.Errorf("it has made %d packets with nothing to publish", h.idle.written)
	}
	return nil
}

func isEmpty(p packet.Packet) bool {
	for range p.Pieces() {
		return false
	}
	return true
}
