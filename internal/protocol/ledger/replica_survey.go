package ledger

import (
	"crypto/sha256"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/stretch"
)

// Survey is how a disk stands to the whole record, as far as it can tell. It counts packets.
type Survey struct {
	// Held is all that it has, of the history and of branches.
	Held uint64
	// Lacking are accepted and not here. Of those, Shed were given up for want of room.
	Lacking, Shed uint64
	// Unmarked follow the mark. They may have been accepted.
	Unmarked uint64
	// Branched are of branches that a post is to publish again, and Withheld of void terms.
	Branched, Withheld uint64
}

// Survey reads nothing, so it knows only of the damage that has come to light.
func (v View) Survey() Survey {
	accepted, branched := v.accepted(0), v.toRecover().Count()
	shed := stretch.Set{}.With(stretch.Stretch{Branch: v.term, To: min(v.l.log.Trimmed(), v.Accepted)})
	return Survey{
		Held:    stretch.Of(v.term, v.l.log.Runs, v.End).Count() + v.Branches().Count(),
		Lacking: v.Accepted - accepted.Count(), Shed: shed.Minus(accepted).Count(), Unmarked: v.End - v.Accepted,
		Branched: branched, Withheld: max(v.Outside(v.Branches()).Count(), branched) - branched,
	}
}

// toRecover lists the packets of branches that a post would publish again. Each is judged by the term that made it.
func (v View) toRecover() stretch.Set {
	terms, standing := v.l.terms, v.Outside(v.l.shelf.Standing())
	var withheld []stretch.Stretch
	for _, run := range standing {
		end := run.To
		for term := range terms.Find(run.Branch).Line {
			limit, _ := terms.Limit(term.Term)
			if part := (stretch.Stretch{Branch: run.Branch, From: max(term.First, limit.Packets), To: end}); part.Valid() {
				withheld = append(withheld, part)
			}
			for _, gap := range terms.Gaps(term.Term) {
				if part := (stretch.Stretch{Branch: run.Branch, From: gap.From, To: min(gap.To, end)}); part.Valid() {
					withheld = append(withheld, part)
				}
			}
			end = min(end, term.First)
		}
	}
	return standing.Minus(stretch.Join(withheld))
}

// Lacks counts the packets that are not here, and that this view or another knows to be accepted.
func (v View) Lacks(other View) uint64 {
	v.Accepted = max(v.Accepted, v.l.reachIn(v.l.term, other.term, other.Accepted))
	return v.Accepted - v.accepted(0).Count()
}

// Stranded counts the updates of branches that Skimmed does not have. It leaves out those that are withheld.
func (v View) Stranded() (updates uint64) {
	for _, copies := range v.unrecovered() {
		updates += uint64(len(copies))
	}
	return updates
}

// StrandedUpdates yields those of them that are whole, once each, and with the cursors that they have on their branches.
func (v View) StrandedUpdates(yield func(Update) bool) {
	sought := v.unrecovered()
	for e := range v.branchEndings {
		if at := slices.IndexFunc(sought[e.name], e.summed().isSameAs); at >= 0 && e.whole {
			if sought[e.name] = slices.Delete(sought[e.name], at, at+1); !yield(v.l.update(e.in, e.seq, e.record)) {
				return
			}
		}
	}
}

// branchEndings yields the updates of the branches that are to be recovered, each with the packet at which its branch forks.
func (v View) branchEndings(yield func(e ending, fork uint64) bool) {
	for _, run := range v.toRecover() {
		fork := v.shared(run)
		read := func(n uint64) []byte {
			if raw := v.l.shelf.Packet(run.Branch, n); raw != nil || n >= fork {
				return raw
			}
			return v.packet(n)
		}
		for e := range v.endings(stretch.Set{run}, read, 0) {
			if at := (packet.Origin{Term: e.in.Term, Seq: e.seq}); e.seq > 0 && (!e.record.Recovered || v.l.keys.Admits(e.record.Origin, at)) && !yield(e, fork) {
				return
			}
		}
	}
}

func (v View) unrecovered() map[updateName][]summed {
	sought, fork := map[updateName][]summed{}, v.Accepted
	for e, from := range v.branchEndings {
		if fork = min(fork, from); !slices.ContainsFunc(sought[e.name], e.summed().isSameAs) {
			sought[e.name] = append(sought[e.name], e.summed())
		}
	}
	for e := range v.endings(v.accepted(fork), v.packet, 0) {
		if copies, found := sought[e.name]; found && e.whole {
			// The name must do for an update that cannot be read whole.
			sought[e.name] = slices.DeleteFunc(copies, func(stranded summed) bool { return !stranded.whole || e.summed().isSameAs(stranded) })
			if len(sought[e.name]) == 0 {
				delete(sought, e.name)
			}
		}
		if len(sought) == 0 { // days of the stream may follow
			break
		}
	}
	return sought
}

// summed is an update with a hash in place of its publisher's bytes.
type summed struct {
	record packet.Record
	whole  bool
}

func (e ending) summed() summed {
	if !e.whole {
		return summed{}
	}
	_, body, err := e.record.CutLabel()
	if err != nil {
		e.record.Labelled, body = false, e.record.Body
	}
	sum := sha256.Sum256(body)
	e.record.Body = slices.Concat(e.record.Body[:len(e.record.Body)-len(body)], sum[:])
	return summed{e.record, true}
}

// isSameAs goes by the post's own rule, or an update that the post will not recover would be stranded for ever.
func (s summed) isSameAs(other summed) bool {
	return s.whole == other.whole && s.record.SameButForLabel(other.record)
}
