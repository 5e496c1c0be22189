package rescue

import (
	"bytes"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/rescue/trail"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// fetchAhead is how far fetching may run ahead of publishing, so that a slow way does not stop the others.
	fetchAhead = 4 * trail.MaxWants
	// fetchSpan is how much of the recent flow of pieces may be awaited, beyond one block.
	fetchSpan = 2 * time.Second
)

// reach is the first packet that a rescue lacks and cannot get just now.
func (rs *Rescuer) reach(r *rescue) uint64 {
	claimed := rs.shelf.Trail.Claimed()
	for n := r.To; ; {
		next := max(claimed.Reach(r.Branch, n), rs.shelf.shared(r.Branch, rs.shelf.log.Unsynced(n)))
		if next <= n && r.pieces[n] == nil {
			return n
		}
		n = max(next, n+1)
	}
}

// fetch gathers the packets ahead from this node's own logs, and asks for the rest.
func (rs *Rescuer) fetch(now time.Duration, r *rescue, reach uint64) {
	rs.arrivals = slices.DeleteFunc(rs.arrivals, func(at time.Duration) bool { return now-at > fetchSpan })
	awaited := rs.shelf.Trail.Awaited(now)
	room := min(packet.BlockSize+len(rs.arrivals), trail.MaxWants) - len(awaited)
	shared := rs.shelf.shared(r.Branch, reach)
	var wanted []stretch.Stretch
	for n := r.To; n < min(reach, r.To+fetchAhead); n++ {
		if r.pieces[n] != nil || awaited[message.Piece{Branch: r.Branch, Number: n}] {
			continue
		}
		raw := rs.shelf.shelved(r.Branch, n)
		if raw == nil && n < shared {
			raw = rs.shelf.log.Read(n, nil)
		}
		if raw != nil {
			r.pieces[n] = raw
		} else if room--; room >= 0 {
			wanted = append(wanted, stretch.Stretch{Branch: r.Branch, From: n, To: n + 1})
		}
	}
	for _, run := range stretch.Join(wanted) {
		rs.shelf.Trail.Fetch(now, run)
	}
}

func (rs *Rescuer) takePiece(now time.Duration, branch packet.Term, n uint64, raw []byte) {
	rs.arrivals = append(rs.arrivals, now)
	for _, r := range rs.rescues {
		if r.Branch == branch && n-r.To < fetchAhead && r.pieces[n] == nil {
			r.pieces[n] = bytes.Clone(raw)
		}
	}
}

// takePieces verifies the block at r.To as far as the last signature before end, and makes its updates ready.
func (rs *Rescuer) takePieces(r *rescue, end uint64) {
	start := packet.BlockStart(r.To)
	var block [][]byte
	for n := start; n < end; n++ {
		block = append(block, r.pieces[n])
	}
	end = start + uint64(len(rs.shelf.replica.Verified(r.Branch, start, block)))
	for shared := rs.shelf.shared(r.Branch, end); r.To < end; r.To++ {
		p, _ := packet.Parse(r.pieces[r.To])
		for seq, record := range r.assembler.Updates(p) {
			if !record.Recovered {
				record.Origin = packet.Origin{Term: p.Term, Seq: seq}
			}
			if r.To >= shared {
				r.ready = append(r.ready, record)
			}
		}
	}
	for n := start; n < packet.BlockStart(r.To); n++ {
		delete(r.pieces, n)
	}
}
