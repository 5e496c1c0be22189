// Package keep decides which old segments a tablet keeps when it cannot keep all.
//
// Members that are short of room say how much they have, and then all do. From that list every node
// works out the same three keepers for each segment, with no master. A tablet sheds its own share last.
// Of the rest it keeps the recent segments, and ever fewer as they age, each tablet different ones.
package keep

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// Copies is how many disks are to hold each segment, the post's among them.
	Copies = 3
	// Recent is how many of the newest segments every node keeps.
	Recent = 2
	// Unlimited is the room of a node that sheds nothing.
	Unlimited = math.MaxInt32
	// maxKeepers bounds the list, which holds the roomiest members.
	maxKeepers = 128
	// A keeper repeats itself every refresh segments, and is dropped after expiry: two hours at 300
	// packets a second, so that a change of battery does not move its share.
	refresh, expiry = 16, 128
)

// Plan is the list of keepers, and what follows from it for one node. Segments are numbered from 0.
type Plan struct {
	me      site.ID
	keepers []message.Keeper // the roomiest first
	own     message.Keeper   // as last said; Serial is 0 until then

	head    uint32 // the newest segment
	changed bool
	share   []uint32 // the old segments that this node is a keeper of, in order
	short   int      // how many old segments have too few keepers
}

// New returns the plan of a node that has heard of no keeper.
func New(me site.ID) *Plan { return &Plan{me: me} }

// Keepers lists what a new neighbour is to be told.
func (p *Plan) Keepers() []message.Keeper { return p.keepers }

// Hear takes in a member's word, and reports whether it is news that should be passed on.
func (p *Plan) Hear(k message.Keeper) bool {
	at := slices.IndexFunc(p.keepers, func(old message.Keeper) bool { return old.ID == k.ID })
	if p.expired(k) || at >= 0 && k.Serial <= p.keepers[at].Serial {
		return false
	}
	if k.ID == p.me {
		p.own = k
	}
	if at >= 0 {
		p.keepers = slices.Delete(p.keepers, at, at+1)
	}
	at, _ = slices.BinarySearchFunc(p.keepers, k, func(a, b message.Keeper) int {
		return cmp.Or(cmp.Compare(b.Room, a.Room), cmp.Compare(a.ID, b.ID))
	})
	if at == maxKeepers {
		return false
	}
	p.keepers = slices.Insert(p.keepers, at, k)
	p.keepers, p.changed = p.keepers[:min(len(p.keepers), maxKeepers)], true
	return true
}

func (p *Plan) expired(k message.Keeper) bool { return uint64(k.Head)+expiry < uint64(p.head) }

// Listed reports whether this node has ever said its room.
func (p *Plan) Listed() bool { return p.own.Serial > 0 }

// Say returns this node's word and reports whether it is to be spread, which a small gain of room is not.
func (p *Plan) Say(room, lacking uint32) (message.Keeper, bool) {
	own := p.own
	sameRoom := own.Room <= room && room-own.Room <= room/8
	if p.Listed() && sameRoom && (lacking == 0) == (own.Lacking == 0) && p.head < own.Head+refresh {
		return own, false
	}
	if !p.Listed() || !sameRoom {
		own.Room = room - room/32 // free space wavers, and each change moves some shares
	}
	own.ID, own.Serial, own.Head, own.Lacking = p.me, own.Serial+1, p.head, lacking
	return own, p.Hear(own)
}

// Advance brings the plan up to date with the list, less the members that are gone, and with the stream.
func (p *Plan) Advance(head uint32, gone func(site.ID) bool) {
	before := len(p.keepers)
	p.changed, p.head = p.changed || head != p.head, head
	p.keepers = slices.DeleteFunc(p.keepers, func(k message.Keeper) bool { return p.expired(k) || gone(k.ID) })
	if p.changed || len(p.keepers) != before {
		p.assign()
	}
}

// assign gives each old segment to the members with the most room left, which fills all disks together
// and so wastes none. Among nearly equal ones a hash chooses, so that one member's coming or going
// moves little but its own share.
func (p *Plan) assign() {
	p.changed, p.share, p.short = false, p.share[:0], 0
	if len(p.keepers) == 0 {
		return
	}
	given, claims := make([]uint32, len(p.keepers)), make([]float64, len(p.keepers))
	for segment := uint32(0); segment+Recent <= p.head; segment++ {
		for i, k := range p.keepers {
			claims[i] = float64(k.Room-given[i]) * (4 + draw(k.ID, segment))
		}
		for range Copies {
			i := slices.Index(claims, slices.Max(claims))
			if claims[i] == 0 {
				p.short++
				break
			}
			if claims[i], given[i] = 0, given[i]+1; p.keepers[i].ID == p.me {
				p.share = append(p.share, segment)
			}
		}
	}
}

// draw is a number in [0, 1) that every node works out alike.
func draw(id site.ID, segment uint32) float64 {
	var source rand.PCG
	key := uint64(id)<<32 | uint64(segment)
	source.Seed(key*0x9e3779b97f4a7c15, key)
	return float64(source.Uint64()>>11) / (1 << 53)
}

// Share lists the old segments that this node is a keeper of, in order.
func (p *Plan) Share() []uint32 { return p.share }

// Scarce is about how many packets are on fewer than Copies disks, as far as the plan can tell.
func (p *Plan) Scarce(segmentPackets uint64) uint64 {
	packets := uint64(p.short) * segmentPackets
	for _, k := range p.keepers {
		packets += uint64(k.Lacking)
	}
	return min(packets, uint64(max(p.head+1, Recent)-Recent)*segmentPackets)
}

// Surplus chooses which of the held segments to shed, so that at most room are left. History is filling
// in at the segment awaited, and readers are about to need the segment needed, which is no later. Those
// stay, like the Recent ones, even if that leaves too many. What readers have passed goes first, and then
// what will be fetched again for them.
func (p *Plan) Surplus(held []uint32, room int, needed, awaited uint32) []uint32 {
	excess := len(held) - room
	if excess <= 0 {
		return nil
	}
	recent := func(segment, last uint32) bool { return segment <= last && last-segment < Recent }
	candidates := slices.DeleteFunc(slices.Clone(held), func(s uint32) bool { return recent(s, p.head) || recent(s, needed) || s == awaited })
	worth := func(segment uint32) (rank int, value float64) {
		value = -float64(p.head-segment) * (1 - draw(p.me, segment))
		switch _, shared := slices.BinarySearch(p.share, segment); {
		case shared:
			return 3, value
		case segment > awaited:
			return 1, -float64(segment)
		case segment > needed:
			return 2, value
		}
		return 0, value
	}
	slices.SortFunc(candidates, func(a, b uint32) int {
		rankA, valueA := worth(a)
		rankB, valueB := worth(b)
		return cmp.Or(cmp.Compare(rankA, rankB), cmp.Compare(valueA, valueB))
	})
	return candidates[:min(excess, len(candidates))]
}
