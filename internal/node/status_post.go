package node

import (
	"cmp"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/core"
	"tidecast/internal/protocol/ledger"
)

// The values of Status.PostContact.
const (
	// PostHeard is also what the post says of itself, while it has a link.
	PostHeard = string(core.PostHeard)
	// PostSilent means that all of the post's own neighbours are in this node's reach, and have lost it. It has stopped, or has been moved.
	PostSilent = string(core.PostSilent)
	// PostLost means that this node has links but hears no post. It cannot tell whether the post has stopped, or is only out of reach.
	PostLost = string(core.PostLost)
	// CutOff means that this node has no link.
	CutOff = string(core.CutOff)
	// Searching is said in a node's first seconds, until it knows better.
	Searching = string(core.Searching)
	// Revoked means that this node has been shut out, and hears no post for that reason. Moving would not help.
	Revoked = "revoked"
)

// PostContacts lists them.
var PostContacts = []string{PostHeard, PostSilent, PostLost, CutOff, Searching, Revoked}

// Forced reports that this node is the post, in a term that it opened without the panel.
func (s Status) Forced() bool {
	return s.Role == string(ledger.RolePost) && s.Post == s.Name && s.ForcedSteps > 0 && !s.Sure
}

func (n *Node) isShutOut() bool { return n.core.Ledger().Keys().Shuns(&n.identity.Member) }

// describePost fills in who the post is, and whether it is heard.
func (n *Node) describePost(now time.Duration, status *Status, log *ledger.Status, links []core.LinkStatus) {
	name := func(id site.ID) string {
		if name := n.nameOf(id, links); name != bareName(id) {
			return name
		}
		return cmp.Or(n.core.Watch().PostName(id), bareName(id))
	}
	if status.PostContact = string(n.core.Contact(now)); status.PostContact != PostHeard && n.isShutOut() {
		status.PostContact = Revoked
	}
	if heard := n.core.PostHeard(now); heard.Known {
		status.PostHeard = new(heard.Age.Seconds())
	}
	status.Sure, status.StandIn, status.ForcedSteps = log.Sure, log.StandIn, log.Forced
	status.Takeover = log.Takeover && log.State != ledger.StateNeedsPromote
	if log.Unready { // a spare's panel is read as a sign that it can take over
		log.Panel = nil
	}
	for _, id := range log.Panel {
		status.Panel = append(status.Panel, n.shown(name(id)))
	}
	if status.Term == 0 {
		return
	}
	status.Post = name(log.Post)
	if move := n.core.LastMove(); move != nil {
		status.PreviousPost, status.PostChanged = n.shown(name(move.From)), new((now - move.At).Seconds())
	}
	if ballot := n.core.Ledger().Keys().Ballot; ballot.Term.After(log.Term) && ballot.Holder != log.Post {
		status.NextPost = n.shown(name(ballot.Holder))
	}
}
