package ledger

import (
	"errors"
	"io/fs"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
)

// role is a node's part in the making of terms. Only the become methods change it:
//
//	follower  -> candidate   it starts as the holder of the newest ballot, or is promoted
//	candidate -> candidate   it is outbid in its own name, or promoted, and bids higher
//	candidate -> post        enough have answered, its log is refilled and its opening is durable
//	post      -> candidate   it must open a term without a damaged packet, or under another key
//	either    -> follower    another holds a newer ballot, or its key is revoked
type role string

const (
	follower  role = "follower"
	candidate role = "candidate" // Ledger.poll is set
	leader    role = "post"      // Ledger.post is set
)

func (l *Ledger) role() role {
	switch {
	case l.post != nil:
		return leader
	case l.poll != nil:
		return candidate
	}
	return follower
}

// NewSiteFile, in the post's folder, says that the site has never had a term. Nothing else tells a
// first start from one with an emptied disk.
const NewSiteFile = site.NewSiteFile

// promotionTries is how often a promoted node outbids a ballot that it had not heard of.
const promotionTries = 3

// twinBids is how often one poll may be outbid in this post's own name before it takes that for the
// work of a running copy of itself, and gives way. A promoted post holds out twice as long.
const twinBids = 8

// Why a post doubts its log.
const (
	doubtMissing  = "its log is missing"
	doubtShort    = "the end of its log is damaged"
	doubtOld      = "its log is older than the mesh's"
	doubtTakeover = "it is taking over from another post"
)

// ErrNoPostKey means that a node cannot be promoted.
var ErrNoPostKey = errors.New("this node does not have the post's key")

// Found marks a post's folder as that of a site which has never run.
func Found(folder vfs.FS) error {
	file, err := folder.Open(NewSiteFile, true)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), folder.SyncDir())
}

func (l *Ledger) isNewSite() bool {
	file, err := l.folder.Open(NewSiteFile, false)
	return err == nil && file.Close() == nil
}

func (l *Ledger) endNewSite() error {
	if err := l.folder.Remove(NewSiteFile); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	return l.folder.SyncDir()
}

func (l *Ledger) ownBallot() TermID {
	ballot, _, _ := message.Decode[message.Ballot](l.state.Ballot)
	return ballot.Term
}

func (l *Ledger) ownTerm() TermID {
	opening, _, _ := message.Decode[message.Opening](l.state.Opening)
	return opening.Term
}

// restorePost starts a poll if, as far as its disk knows, this node is the post.
func (l *Ledger) restorePost(now time.Duration) {
	newest := l.facts.ballot
	if l.mayLead() != nil || !l.newestBallotIsOwn() {
		return
	}
	switch {
	case l.state.Doubt != "":
	case l.state.Opening == nil && (l.log.End() > 0 || !l.isNewSite()):
		l.state.Doubt = doubtMissing
	case newest.Term != l.ownBallot():
		l.state.Doubt = doubtOld
	case l.log.End() < l.state.HighWater:
		l.state.Doubt = doubtShort
	}
	l.startPoll(now, false)
}

// chooseRole answers a ballot newer than this node's own.
func (l *Ledger) chooseRole(now time.Duration) {
	newest := l.facts.ballot
	switch {
	case l.mayLead() != nil:
	case !newest.Term.After(l.ownBallot()):
		l.announcePromotion(now) // the news may be of a rival's ballot
	case l.newestBallotIsOwn() && (l.outbid < twinBids || l.state.Promoted && l.outbid < 2*twinBids):
		// It is from a life that this disk does not remember.
		if l.poll != nil && l.poll.balloted {
			l.outbid++
		}
		l.doubt(doubtOld)
		l.startPoll(now, l.state.Promoted)
	case l.poll != nil && l.poll.tries > 0:
		tries := l.poll.tries - 1
		l.doubt(doubtTakeover)
		l.startPoll(now, true)
		l.poll.tries = tries
	default:
		l.state.Promoted = false
		l.standDown(now)
	}
}

// doubt notes, for this life and any that follow before a term opens, that the log may lack accepted updates.
func (l *Ledger) doubt(why string) {
	if l.state.Doubt == "" {
		l.state.Doubt = why
		l.saveState(nil)
	}
}

// Promote is the operator's word that a post which lost its log may resume, or that a spare is to
// take over. It does nothing at a post that is already in its term.
func (l *Ledger) Promote(now time.Duration) error {
	if err := l.mayLead(); err != nil {
		return err
	}
	if l.post == nil {
		l.promotedAt = &now
		l.takeOver(now)
	}
	return nil
}

// contest answers the call of a rival that has outbid this node. Of two promotions the later stands,
// since the operator has moved the publishers there. Each end measures its own on its own clock, and the
// call's trip only makes the rival's look later, so they cannot both insist.
func (l *Ledger) contest(now, rivalPromoted time.Duration) {
	if l.promotedAt != nil && rivalPromoted > now-*l.promotedAt && l.role() == follower && l.mayLead() == nil {
		l.takeOver(now)
	}
}

// announcePromotion lets any rival that this post has fenced contest that.
func (l *Ledger) announcePromotion(now time.Duration) {
	if l.post != nil && l.promotedAt != nil {
		l.sendCall(now, message.Call{Term: l.term.Term, Round: l.call.Round + 1, Promoted: l.sincePromotion(now)}, nil)
	}
}

func (l *Ledger) sincePromotion(now time.Duration) time.Duration {
	if l.promotedAt == nil {
		return 0
	}
	return now - *l.promotedAt
}

func (l *Ledger) takeOver(now time.Duration) {
	if len(l.roster.ids) == 0 {
		l.roster = newRoster(l.me.Roster)
	}
	if l.poll == nil {
		l.doubt(doubtTakeover)
	}
	// Every ballot is kept for good at every node, so a word repeated past the limit makes no more.
	if l.outbid = 0; l.poll == nil || !l.state.Promoted || l.ownBallot().Count <= l.tenureLimit() {
		l.state.Promoted = true
		l.startPoll(now, true)
	}
	l.poll.tries = promotionTries
}

func (l *Ledger) neighbourIDs() []site.ID {
	ids := make([]site.ID, len(l.neighbours))
	for i, n := range l.neighbours {
		ids[i] = n.id
	}
	return ids
}

// Leads reports whether this node is the post of the term that it is in.
func (l *Ledger) Leads() bool { return l.post != nil }
