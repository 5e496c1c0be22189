// Package quorum gets packets onto three disks. The post gives the nodes near it a duty. Each of those, as a Witness,
// syncs what it holds and sends a receipt, and the post's Tally says what may be marked and what is accepted.
package quorum

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

const (
	// Size is how many nodes besides the post must hold an update.
	Size = 2
	// Slack is how many packets a node may trail the mark by and still be of use as a witness.
	Slack = 2048
	// maxReach is the most hops from which the post asks for receipts.
	maxReach = 32
	// maxReceipts bounds the witnesses that a node keeps track of.
	maxReceipts = 64
)

// Peer is the other end of a joined link.
type Peer struct {
	Port control.Port
	ID   site.ID
	Key  ed25519.PublicKey // says who it is, where two members have been given one ID
}

// receipt is the most that one witness has vouched for in the current term. marked never exceeds held.
type receipt struct {
	witness      site.ID
	disk         message.Disk
	held, marked uint64
	echo         uint32        // the newest beat that it has answered with a disk that works
	liveUntil    time.Duration // at the post, when that answer lapses
	heardUntil   time.Duration // the same, even if it was too late to count
	hops         uint8         // to the post, or at a relay to the next node on
	via          control.Port
	signed       []byte // if it was relayed
}

// parseRelayed reads a signed receipt for the term with that nonce. It shares raw, and does not check the signature.
func parseRelayed(via control.Port, raw []byte, nonce uint64) (receipt, bool) {
	signed, hops := raw[:len(raw)-1], raw[len(raw)-1]
	heard, _, ok := message.Decode[message.Relayed](signed)
	disk, packets := message.Disk(heard.Held>>message.HeldBits), heard.Held%(1<<message.HeldBits)
	marked := packets - min(packets, uint64(heard.Unmarked))
	r := receipt{witness: heard.Witness, disk: disk, held: packets, marked: marked, echo: heard.Echo, hops: hops, via: via, signed: signed}
	return r, ok && hops <= maxReach && heard.Nonce == uint32(nonce)
}

// receipts has at most one receipt for each witness.
type receipts []receipt

func (rs *receipts) forget(gone func(receipt) bool) { *rs = slices.DeleteFunc(*rs, gone) }

func (rs receipts) of(witness site.ID) int {
	return slices.IndexFunc(rs, func(r receipt) bool { return r.witness == witness })
}

// among appends the receipts of some members.
func (rs receipts) among(members panel.Members, into receipts) receipts {
	for i := range rs {
		if members.Has(rs[i].witness, rs[i].disk) {
			into = append(into, rs[i])
		}
	}
	return into
}

// isNews reports whether r says more than its witness has said, or says it by a shorter way.
func (rs receipts) isNews(r receipt) bool {
	at := rs.of(r.witness)
	if at < 0 {
		return true
	}
	old := rs[at]
	if r.disk != old.disk {
		return r.echo > old.echo
	}
	return r.held > old.held || r.marked > old.marked || r.echo > old.echo || r.held == old.held && r.marked == old.marked && r.hops < old.hops
}

func (rs *receipts) add(r receipt) {
	at := rs.of(r.witness)
	if at < 0 && len(*rs) == maxReceipts {
		at = rs.of(slices.MinFunc(*rs, func(a, b receipt) int { return cmp.Compare(a.held, b.held) }).witness)
	}
	if at < 0 {
		*rs = append(*rs, r)
	} else {
		(*rs)[at] = r
	}
}

func held(r receipt) uint64   { return r.held }
func marked(r receipt) uint64 { return r.marked }

// agreed is the most that a quorum of different witnesses has reached, if there are that many.
func (rs receipts) agreed(measure func(receipt) uint64) (uint64, bool) {
	var best, second uint64
	for _, r := range rs {
		value := measure(r)
		best, second = max(best, value), max(second, min(best, value))
	}
	return second, len(rs) >= Size
}

// adds reports whether r raises what the best two witnesses have vouched for, or answers a beat that they have not.
func (rs receipts) adds(r receipt) bool {
	var asHeld, asMarked, asRecent int
	for _, other := range rs {
		if other.witness != r.witness && other.held >= r.held {
			asHeld++
		}
		if other.witness != r.witness && other.marked >= r.marked {
			asMarked++
		}
		if other.witness != r.witness && other.echo >= r.echo {
			asRecent++
		}
	}
	return min(asHeld, asMarked, asRecent) < Size
}

// addsToPanel is adds among the members. The post must also hear each of them answer every beat, or it would replace them.
func (rs receipts) addsToPanel(r receipt, members panel.Members) bool {
	if !members.Has(r.witness, r.disk) {
		return false
	}
	at := rs.of(r.witness)
	return at < 0 || r.echo > rs[at].echo || rs.among(members, nil).adds(r)
}
