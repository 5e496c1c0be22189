package fold

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/table"
)

// readOn takes in whole packets, as far as the mark.
func (k *Keeper) readOn() {
	for k.work > 0 && k.At < k.history.Marked() {
		n := k.At
		p, entries, ready := k.entriesIn(n)
		if !ready {
			return
		}
		for _, e := range entries {
			if !k.cover.has(e.Subject(), n) {
				k.apply(e)
			}
		}
		if k.At++; !p.Term.IsZero() {
			if p.Page || p.Through() > p.Before {
				k.trail.add(p.Page)
			}
			k.expire(k.Table, n, p)
			k.expire(k.doubts.Table, n, p)
			k.last.through, k.last.time = p.Through(), p.Time()
		}
		if !p.Term.IsZero() || k.readTo == n {
			k.readTo = k.At
		}
		if len(k.cover) > 1 && k.cover.latest() <= k.At {
			k.holes, k.cover = k.allHoles(), cover{{}}
		}
		if len(k.cover) == 1 {
			k.Table.TrimRemovals()
		}
		if k.postKnowsBetter(n, p) {
			k.startAfresh()
			k.work = 0
		}
	}
	if k.work > 0 {
		k.history.Await(k.At)
	}
}

// entriesIn lists the updates with subjects that end in packet n, unless it must wait. It passes over what is lost, which may be all of the packet.
func (k *Keeper) entriesIn(n uint64) (p packet.Packet, entries []table.Update, ready bool) {
	p, held := k.parsed(n)
	if !held {
		return p, nil, k.passOver(n, n)
	}
	for seq, end := range p.AllEnds() {
		if mayBeReport := end.Counter == 1; !end.Labelled || end.Echo || (end.Superseded || end.Unnumbered) && !mayBeReport {
			continue
		}
		lacking, lacks := n, false
		r, _, whole := k.bodiesFor(n).Update(func(n uint64) []byte {
			raw := k.packet(n)
			if raw == nil && !lacks {
				lacking, lacks = n, true
			}
			return raw
		}, n, p, end)
		if !whole && lacks && !k.passOver(lacking, n) {
			return p, nil, false
		}
		if !r.Recovered {
			r.Origin = packet.Origin{Term: p.Term, Seq: seq}
		}
		if u, ok := table.NewUpdate(packet.Entry{Record: r, Seq: seq}, n); ok {
			entries = append(entries, u)
		}
		k.work -= len(r.Body)
	}
	return p, entries, true
}

// bodiesFor shares the node's reader only near the mark. On the way there that would keep dozens of blocks expanded, a few at each jump.
func (k *Keeper) bodiesFor(n uint64) *packet.Reader {
	const near, stretch = 2 * packet.BlockSize, 8 * packet.BlockSize
	if n+near >= k.history.Marked() {
		k.bodies = nil
		return k.history.Bodies()
	}
	if k.bodies == nil || n/stretch != k.bodiesAt/stretch {
		k.bodies, k.bodiesAt = k.history.Bodies().Fresh(), n
	}
	return k.bodies
}

// apply takes the next update of a subject.
func (k *Keeper) apply(u table.Update) {
	subject := u.Subject()
	held := k.Table.Get(subject)
	if goesByStamps := u.IsStamped() && held.IsStamped(); u.Unjudged && u.Recovered() && !u.IsReport() && !goesByStamps && k.holdsBack(u.Entry, held) {
		return
	}
	switch next := table.Next(held, u); next {
	case "":
		k.Table.Delete(subject)
	case held:
	default:
		k.Table.Put(next)
	}
	k.doubts.Delete(subject)
}

// expire goes by each packet's own time, so a post whose clock was wrong spoils nothing that is published after it.
func (k *Keeper) expire(in *table.Table, n uint64, p packet.Packet) {
	for _, e := range in.Due(p.Time()) {
		if !k.cover.has(e.Subject(), n) {
			in.Delete(e.Subject())
		}
	}
}
