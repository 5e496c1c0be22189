package keep

import (
	"math"
	"slices"
	"time"
)

// With 800 full tablets, some 20 segments are shed each second, and the post cannot read one for each. So tablets share its
// proofs. Where copies are plentiful it hardly matters which segment goes, and a tablet takes one that is being read anyway.

// crowd is about the most tablets that run short together.
const crowd = 1000

// isPlentiful reports whether the post and Copies more members claim a segment of which there is plenty. A tablet whose own claim others may be
// counting on counts only those with lower numbers, so the lowest keep to the plan, however many others shed that segment.
func (k *Keeper) isPlentiful(now time.Duration, segment uint32) bool {
	post, others := k.claimants(segment, k.own.held, k.self.Present, k.self.Doubtful)
	if k.said.Round != 0 && now < k.saidAt+refreshGap+2*k.answerTime() {
		others = slices.DeleteFunc(others, func(a answer) bool { return a.ID > k.own.ID && a.Room != Unlimited })
	}
	return post != nil && len(others) >= Copies && k.hasPlenty(segment)
}

// isBeingRead reports that the post has been asked to read a segment, and that the other proof is not this node's own.
func (k *Keeper) isBeingRead(segment uint32) bool {
	c := copyAt{k.self.Post, segment}
	_, isProver := k.challenges[copyAt{k.own.ID, segment}]
	return !isProver && (k.hasAsked(segment) || after(k.challenges[c].round, k.proven[c].round))
}

// hasAsked reports that this node awaits the post's proof of a segment, or has it.
func (k *Keeper) hasAsked(segment uint32) bool {
	c := copyAt{k.self.Post, segment}
	_, open := k.questions[c]
	return open || k.isProven(c)
}

// sharedFirst brings forward the plentiful candidates that this node has asked about, and then those that others have. The last
// quarter stay where they are, or a small tablet could have all others shed their recent history.
func (k *Keeper) sharedFirst(now time.Duration, candidates []uint32) []uint32 {
	var asked, read, rest []uint32
	for i, segment := range candidates {
		switch {
		case i > len(candidates)*3/4 || !k.isBeingRead(segment) || !k.isPlentiful(now, segment):
			rest = append(rest, segment)
		case k.hasAsked(segment):
			asked = append(asked, segment)
		default:
			read = append(read, segment)
		}
	}
	return slices.Concat(asked, read, rest)
}

// holdsBack reports that a tablet is still to wait for another's challenge, before it makes one of its own. Tablets run short
// together, so few go early, and ever more as time passes. A larger site, whose news is slower, has a longer turn.
func (k *Keeper) holdsBack(now time.Duration, segment uint32) bool {
	share := 1 + math.Log(max(draw(k.own.ID, k.asked), 1.0/crowd))/math.Log(crowd)
	return now < k.overAt+time.Duration(share*float64(k.turn()/2)) && !k.isBeingRead(segment) && k.isPlentiful(now, segment)
}
