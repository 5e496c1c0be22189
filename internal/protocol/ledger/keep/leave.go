package keep

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A tablet has leave to delete a segment once enough other disks have read it. A copy can be lost at any time after its
// reading, so the leave runs out at a deadline, which counts from the question. Whatever holds up a proof or the deletion
// uses up that same time.

const (
	// leastLife is the deadline at first. Twice what the last proofs took is then added, but it grows
	// by no more than mostGrowth at once, since those may have lain in a paused node.
	leastLife, mostGrowth = time.Second, 8
)

// Leave is for a segment to be deleted, until a deadline.
type Leave struct {
	Segment uint32
	By      time.Duration
}

// asker is a tablet's own questions, while it must shed.
type asker struct {
	// questions has the first challenge that is still unanswered, of each copy that it has asked about.
	questions notes[copyAt]
	waits     map[uint32]wait
	// longerLife is the deadline, as the last proofs have left it.
	longerLife time.Duration
}

// wait is for a segment's second copy.
type wait struct {
	since time.Duration
	head  uint32 // of the stream, at first
	most  uint64 // of its packets that other disks have claimed together
}

// life is longer on a large site, whose news is slow.
func (k *Keeper) life() time.Duration { return max(k.longerLife, leastLife, k.turn()/2) }

// allowFor fits the next deadline to an answer that took so long.
func (k *Keeper) allowFor(took time.Duration) {
	k.longerLife = min(leastLife+2*(took+k.self.DiskWait), mostGrowth*k.life())
}

// enough is how many other disks must prove a segment. Where the site has room for two copies it is two, however long that takes.
// A disk that could hold everything counts though it has stopped answering, since it may only be restarting or stalled.
// A post that has been replaced is worth only a quota: it keeps the history up to its end, and is usually destroyed. So is an
// observer that lacks the segment, since the stream does not wait for it.
func (k *Keeper) enough(segment uint32, diskIsFull bool) int {
	awaits := func(a answer) bool {
		return a.Misses == message.OtherMember || a.Misses == message.FormerPost && !diskIsFull
	}
	p, old := k.current(), k.own.Old
	room := p.room
	for _, a := range k.answers {
		if diskIsFull && k.isObserver(a.ID) && !k.counts(a.held, segment) {
			room -= int(min(a.Room, old))
		}
	}
	if room >= 2*int(old) || k.self.HasSpare || awaits(k.own) || slices.ContainsFunc(k.answers, awaits) || p.copies[segment] >= 2 && !k.mine.holds[segment] {
		return 2
	}
	return 1
}

// Missed lists the silent members that count as room for a second copy, if some tablet that answers is over its own room.
func (k *Keeper) Missed(spares []site.Member) []site.ID {
	if !slices.ContainsFunc(k.answers, k.isOverfull) {
		return nil
	}
	var ids []site.ID
	for _, a := range append([]answer{k.own}, k.answers...) {
		if a.Misses == message.OtherMember {
			ids = append(ids, a.missed)
		}
	}
	for _, spare := range spares {
		ids = append(ids, spare.ID)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), k.hears)
}

// Lagging lists the members that answer, have room for every old segment and lack some, if a tablet is over its own room.
func (k *Keeper) Lagging() (ids []site.ID) {
	if !slices.ContainsFunc(k.answers, k.isOverfull) {
		return nil
	}
	for _, a := range k.answers {
		if a.Room >= k.own.Old && k.heldBy(a) < k.own.Old && !k.isObserver(a.ID) {
			ids = append(ids, a.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

func (k *Keeper) isOverfull(a answer) bool { return k.heldBy(a) > a.Room }

// heldBy counts the old segments of which a member has any part.
func (k *Keeper) heldBy(a answer) (held uint32) {
	for segment := range k.own.Old {
		if a.held.Within(k.packetsOf(segment)) > 0 {
			held++
		}
	}
	return held
}

// noteWait dates the last progress of a segment's other copies.
func (k *Keeper) noteWait(now time.Duration, segment uint32) {
	w, known := k.waits[segment]
	if !known {
		w.since, w.head = now, k.self.Head
	}
	var claimed uint64
	for _, a := range k.answers {
		claimed += a.held.Within(k.packetsOf(segment))
	}
	if claimed > w.most && w.head == k.self.Head { // so the wait takes the tablet at most one segment further over its room
		w.since, w.most = now, claimed
	}
	k.waits[segment] = w
}

// leave returns the deadline by which a segment may go, or 0. hopeful says that one will come if others' claims are true.
func (k *Keeper) leave(now time.Duration, segment uint32, diskIsFull bool) (by time.Duration, hopeful bool) {
	provers := k.provers(segment)
	if len(provers) == 0 || len(provers) == 1 && provers[0].Room != Unlimited {
		return 0, false
	}
	k.noteWait(now, segment)
	enough := k.enough(segment, diskIsFull)
	if provers[0].Room != Unlimited {
		enough = 2
	}
	if len(provers) < enough || k.awaitsTurn(now, segment) {
		return 0, true
	}
	var good []note
	for _, a := range provers {
		if c := (copyAt{a.ID, segment}); k.isProven(c) {
			good = append(good, k.proven[c])
		}
	}
	if len(good) >= 2 || len(good) == enough && good[0].trust == Full {
		if by = k.spend(segment, good); now < by {
			return by, true
		}
	}
	if first := provers[0]; first.ID != k.self.Post || !after(k.asked, first.Round) && !k.holdsBack(now, segment) {
		k.askEnough(now, segment, provers, enough)
	}
	return 0, true
}

// provers lists the members that claim a segment: the post, the spares, and then tablets. All who ask choose the same ones, and so share
// their readings, but different ones for each segment.
func (k *Keeper) provers(segment uint32) []answer {
	post, provers := k.claimants(segment, k.own.held, k.self.Doubtful)
	place := func(a answer) float64 { return draw(a.ID, segment) - float64(a.Room/Unlimited) }
	slices.SortFunc(provers, func(a, b answer) int { return cmp.Compare(place(a), place(b)) })
	if post != nil {
		provers = slices.Insert(provers, 0, *post)
	}
	return provers
}

// isProven reports whether a member has read all that this node has of a segment.
// Tablets must not each shed on the others' proofs, so one counts only if it is from a later round than this
// node's own last, or from the same round and a lower number. The last in that order keeps its copy.
func (k *Keeper) isProven(c copyAt) bool {
	p, own := k.proven[c], k.given[copyAt{k.own.ID, c.segment}].round
	outranks := p.trust == Full || after(p.round, own) || p.round == own && c.id < k.own.ID
	return p.trust != None && (!p.overheard || k.hasPlenty(c.segment)) && outranks && k.replaces(p.held, c.segment)
}

// spend returns the deadline that the newest two of a segment's proofs give. Those count only once. Their notes stay, so that they are not news again.
func (k *Keeper) spend(segment uint32, good []note) (by time.Duration) {
	slices.SortFunc(good, func(a, b note) int { return cmp.Compare(b.askedAt, a.askedAt) })
	newer, older := good[0], good[min(1, len(good)-1)]
	by = older.askedAt + k.life()
	k.allowFor(max(newer.at-newer.askedAt, older.at-older.askedAt))
	for c, p := range k.proven {
		if c.segment == segment {
			p.trust = None
			k.proven[c] = p
		}
	}
	return by
}

// askEnough asks one more member for each that is slow, or whose proof was of no use.
func (k *Keeper) askEnough(now time.Duration, segment uint32, provers []answer, enough int) {
	var due []site.ID
	for _, a := range provers {
		c := copyAt{a.ID, segment}
		question, open := k.questions[c]
		hopeful := (k.proven[c].trust == None || k.proven[c].overheard) && (!open || now < question.at+k.life()+challengeGap)
		if k.isProven(c) {
			hopeful = true
		} else if k.ask(now, c) {
			due = append(due, a.ID)
		}
		if hopeful {
			enough--
		}
		if enough == 0 {
			break
		}
	}
	k.challenge(now, segment, due)
}

// hasPlenty reports that a segment has so many copies that tablets may share its proofs.
func (k *Keeper) hasPlenty(segment uint32) bool { return k.current().copies[segment] >= plenty }

// ask notes a question about a copy, and reports whether a challenge must go out. Unless it is shared, the question has a round
// of its own, which no earlier reading can answer.
func (k *Keeper) ask(now time.Duration, c copyAt) (due bool) {
	last, answered := k.challenges[c], k.proven[c].round
	question, open := k.questions[c]
	switch {
	case open:
	case k.hasPlenty(c.segment) && after(last.round, answered):
		question = note{round: last.round, at: last.at, overheard: true}
	case k.hasPlenty(c.segment) && after(k.round, answered):
		question = note{round: k.round, at: now, overheard: true}
	default:
		question = note{round: max(k.round+1, 1), at: now}
	}
	if k.questions.put(c, question); now >= k.roundAt+leastGap {
		k.enter(now, question.round)
	}
	return !after(question.round, k.round) && after(k.round, last.round) && (after(question.round, last.round) || now >= last.at+max(challengeGap, k.life()/2))
}
