package rescue

import (
	"maps"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
	"tidecast/internal/protocol/ledger/stretch"
)

// fetchAhead is how far fetching may run ahead of publishing, so that a slow way does not stop the others.
const fetchAhead = 64 * packet.BlockSize

// reach is the first packet that a rescue lacks and cannot get just now.
func (rs *Rescuer) reach(r *rescue) uint64 {
	claimed := rs.shelf.Claims.Claimed()
	for n := r.To; ; {
		next := max(claimed.Reach(r.Branch, n), rs.shelf.shared(r.Branch, rs.shelf.log.Unsynced(n)))
		if next <= n && r.pieces[n] == nil {
			return n
		}
		n = max(next, n+1)
	}
}

// fetch gathers the packets ahead from this node's own logs, and has the rest fetched.
func (rs *Rescuer) fetch(now time.Duration, r *rescue, reach uint64) {
	shared := rs.shelf.shared(r.Branch, reach)
	r.fetchTo = min(reach, packet.BlockStart(r.To+fetchAhead))
	for n := r.To; n < r.fetchTo; n++ {
		if r.pieces[n] != nil {
			continue
		}
		raw := rs.shelf.Packet(r.Branch, n)
		if raw == nil && n < shared {
			raw = rs.shelf.log.Read(n, nil)
		}
		if raw != nil {
			r.pieces[n] = raw
			continue
		}
		// Its holder has gone, or has found it damaged.
		if absence, _, _ := rs.fetcher.Absent(r.Branch, n); absence != 0 && now >= rs.roundAt {
			rs.roundAt = now + roundGap
			rs.shelf.Claims.Renew(rs.post.Sign)
			rs.fetcher.Retry()
		}
	}
	rs.fetcher.Review()
}

// Wants yields the packets that the moving rescue is waiting for.
func (rs *Rescuer) Wants(yield func(fetch.Want) bool) {
	r := rs.moving
	if r == nil {
		return
	}
	for n := r.To; n < r.fetchTo; n++ {
		from := n
		for n < r.fetchTo && r.pieces[n] == nil {
			n++
		}
		if from < n && !yield(fetch.Want{Stretch: stretch.Stretch{Branch: r.Branch, From: from, To: n}}) {
			return
		}
	}
}

// Take keeps fetched packets of a branch until their turn comes to be verified.
func (rs *Rescuer) Take(branch packet.Term, start uint64, block *fetch.Block) {
	for _, r := range rs.rescues {
		for i, raw := range block {
			if n := start + uint64(i); raw != nil && r.Branch == branch && r.To <= n && n < r.fetchTo && r.pieces[n] == nil {
				r.pieces[n] = raw
			}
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
	var needed uint64 // the first packet of any update that may end later
	for shared := rs.shelf.shared(r.Branch, end); r.To < end; r.To++ {
		p, _ := packet.Parse(r.pieces[r.To])
		needed = r.To - min(r.To, p.Back)
		for seq, last := range p.Ends() {
			if r.To < shared {
				break
			}
			// One that began before the stretch is left to the rescue that has its start.
			if record, _, whole := rs.shelf.bodies.Update(func(n uint64) []byte { return r.pieces[n] }, r.To, p, last); whole {
				if !record.Recovered {
					record.Origin = packet.Origin{Term: p.Term, Seq: seq}
				}
				r.ready = append(r.ready, record)
			}
		}
	}
	maps.DeleteFunc(r.pieces, func(n uint64, _ []byte) bool { return n < packet.BlockStart(needed) })
}
