package keep

import (
	"math"
	"slices"
	"time"
)

// With 800 full tablets, some 20 segments are shed each second, and the post cannot read one for each. So tablets share its
// proofs. Where copies are plentiful it hardly matters which segment goes, and a tablet takes one that is being read anyway.

const (
	// enoughClaims is how many claims beside the post's make a segment plentiful.
	enoughClaims = 8
	// crowd is about the most tablets that run short together.
	crowd = 1000
)

// isPlentiful reports whether the post and enoughClaims more members claim a segment. A tablet whose own claim others may be
// counting on counts only those with lower numbers, so the lowest keep to the plan, however many others shed that segment.
func (k *Keeper) isPlentiful(now time.Duration, segment uint32) bool {
	post, others := k.claimants(segment, k.own.held, k.self.Present, k.self.Doubtful)
	if k.said.Round != 0 && now < k.saidAt+refreshGap+2*k.answerTime() {
		others = slices.DeleteFunc(others, func(a answer) bool { return a.ID > k.own.ID && a.Room != Unlimited })
	}
	return post != nil && len(others) >= enoughClaims
}

// isBeingRead reports that the post has been asked to read a segment, since this node ran short.
func (k *Keeper) isBeingRead(segment uint32) bool {
	c := copyAt{k.self.Post, segment}
	return !after(k.asked, k.challenges[c].round) || !after(k.asked, k.proven[c].round)
}

// sharedFirst brings forward the plentiful candidates that the post has proved, and then those that it is reading. The later
// half stay where they are, or a small tablet could have all others shed their recent history.
func (k *Keeper) sharedFirst(now time.Duration, candidates []uint32) []uint32 {
	var proved, read, rest []uint32
	for i, segment := range candidates {
		if i > len(candidates)/2 || !k.isBeingRead(segment) || !k.isPlentiful(now, segment) {
			rest = append(rest, segment)
		} else if _, fresh := k.isProven(now, segment); fresh {
			proved = append(proved, segment)
		} else {
			read = append(read, segment)
		}
	}
	return slices.Concat(proved, read, rest)
}

// holdsBack reports that a tablet is still to wait for another's challenge, before it makes one of its own. Tablets run short
// together, so few go early, and ever more as time passes. A larger site, whose news is slower, has a longer turn.
func (k *Keeper) holdsBack(now time.Duration, segment uint32) bool {
	share := 1 + math.Log(max(draw(k.own.ID, k.asked), 1.0/crowd))/math.Log(crowd)
	return now < k.overAt+time.Duration(share*float64(k.turn()/2)) && k.isPlentiful(now, segment)
}
