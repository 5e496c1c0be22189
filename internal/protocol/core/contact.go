package core

import (
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// searchTime is how long a node that has just started may take to find its neighbours, and to hear from them.
const searchTime = 10 * time.Second

// Contact says whether a node hears the post, and if not, why.
type Contact string

const (
	// PostHeard is also what the post says of itself, while it has a link.
	PostHeard Contact = "heard"
	// PostSilent means that all of the post's own neighbours are in reach, and have lost it.
	PostSilent Contact = "silent"
	// PostLost means that the node has links, and nothing shows whether the post has stopped or is only out of reach.
	PostLost Contact = "lost"
	// CutOff means that the node has no link.
	CutOff    Contact = "cut off"
	Searching Contact = "searching"
)

// Contact says no more than the node knows.
func (n *Node) Contact(now time.Duration) Contact {
	f, linked := &n.freshness, false
	for _, p := range n.ports {
		linked = linked || p != nil && p.joined
	}
	switch {
	case now < f.heardUntil && (linked || !n.leads()):
		return PostHeard
	case linked && n.Watch().PostIsMissed(now):
		return PostSilent
	case now-f.startedAt < searchTime:
		return Searching
	case linked:
		return PostLost
	}
	return CutOff
}

// isAdrift reports that no post is heard, and that nothing shows the node to reach the place where it was.
func (c Contact) isAdrift() bool { return c == PostLost || c == CutOff }

// Move is the post's role passing to another member, and when this node saw that.
type Move struct {
	From site.ID
	At   time.Duration
}

// succession follows who holds the node's term.
type succession struct {
	holder site.ID
	held   bool
	last   *Move
}

func (s *succession) note(now time.Duration, status ledger.Status, sawPoll bool) {
	if status.Term.IsZero() {
		return
	}
	if moved := s.held && status.Post != s.holder; moved && sawPoll {
		s.last = &Move{s.holder, now}
	} else if moved {
		s.last = nil
	}
	s.holder, s.held = status.Post, true
}

// LastMove is nil unless this node saw the role move. One that was off or out of reach cannot tell how long ago that was.
func (n *Node) LastMove() *Move { return n.succession.last }
