package check

import "time"

// diskTrouble is what, at one moment, may keep a post from accepting though it has tablets in reach.
type diskTrouble struct {
	unwritable map[int]bool
	logLost    time.Duration // as a player has it
}

func (p *player) diskTrouble() diskTrouble {
	trouble := diskTrouble{map[int]bool{}, p.logLost}
	for node := range p.mesh.disks {
		if p.mesh.disks[node].unwritable >= 0 {
			trouble.unwritable[node] = true
		}
	}
	return trouble
}

func (j *judge) whyNotAccepting(at time.Duration, m *moment, t diskTrouble) string {
	switch {
	case !m.running[m.post]:
		return "the post is down"
	case m.tablets < 2:
		return "the post reaches fewer than two tablets"
	case t.unwritable[m.post]:
		return "the post's disk takes no writes"
	case !t.reachesTwoDisks(m):
		return "fewer than two of the tablets in reach have a disk that takes writes"
	case t.logLost >= 0 && j.stream.acceptedBy(at) == j.stream.acceptedBy(t.logLost) && !t.allCanAnswer(m):
		return "the post has lost its log, cannot ask every tablet, and waits for a promotion"
	case j.mayAwaitRival(at, m, t):
		return "the post has lost a spare and perhaps its panel, and waits for them or for a promotion"
	}
	return ""
}

// allCanAnswer reports that a post's poll can hear every tablet. An answer is a promise, which must be synced.
func (t diskTrouble) allCanAnswer(m *moment) bool {
	return m.whole() && len(t.unwritable) == 0
}

func (t diskTrouble) reachesTwoDisks(m *moment) bool {
	disks := 0
	for node := 0; node < len(m.running) && disks < 2; node++ {
		if m.tablet(node) && !t.unwritable[node] {
			disks++
		}
	}
	return disks == 2
}
