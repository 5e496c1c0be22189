package takeover

import (
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// canvassLife is how long a round stands.
const canvassLife = wakingGrace - headStart

// The low roundBits of a round count up. The rest are drawn at each start, and name that run of the node. Others remember its last mostRuns.
const roundBits, mostRuns = 32, 8

func runOf(round uint64) uint64 { return round >> roundBits }

// canvass is the latest round of one spare, which may be this node. Consents go back the way that it first came.
type canvass struct {
	message.Canvass
	heardAt  time.Duration
	upstream control.Port
	// pending says that this node is a member, and has yet to consent.
	pending bool
	// passed has the round of each member's last consent, and under site.Nobody that of any holder's.
	passed  map[site.ID]uint64
	briefed uint64 // the round of the last briefing
	steps   uint32 // of its Clock
	// ended has its earlier runs, whose rounds may still be on their way.
	ended []uint64
}

// isNews lets an ended run back once the latest is silent, since the two may have been heard out of order.
func (c *canvass) isNews(now time.Duration, round uint64) bool {
	if runOf(round) == runOf(c.Round) {
		return round > c.Round
	}
	return !slices.Contains(c.ended, runOf(round)) || now >= c.heardAt+canvassLife
}

func (c *canvass) hasAsked(round uint64) bool {
	return runOf(round) == runOf(c.Round) && round <= c.Round
}

func (w *Watch) canvassOf(spare site.ID) *canvass {
	if at := slices.IndexFunc(w.others, func(c *canvass) bool { return c.Spare == spare }); at >= 0 {
		return w.others[at]
	}
	return nil
}

// flood begins a round of this node's own.
func (w *Watch) flood(now time.Duration, fields message.Canvass) {
	w.lastRound = w.nextRound()
	w.askedAt[w.lastRound%datedRounds] = now
	fields.Spare, fields.Disk, fields.Round, fields.Promised = w.keys.Me().ID, w.clerk.Me().Disk, w.lastRound, w.ballot
	if w.keys.Me().IsPost() && w.node.MayLead() {
		w.HeardCanvass(now, control.Here, w.keys.SignAsBidder(fields, nil))
	} else {
		w.HeardCanvass(now, control.Here, w.keys.Sign(fields, nil))
	}
}

func (w *Watch) nextRound() uint64 {
	if w.lastRound == 0 { // so that no consent from an earlier life counts
		_ = binary.Read(w.random, binary.BigEndian, &w.lastRound) // at worst, one does
		w.lastRound = runOf(w.lastRound) << roundBits
	}
	return w.lastRound + 1
}

// HeardCanvass passes a new round on, and has a member consider it.
func (w *Watch) HeardCanvass(now time.Duration, from control.Port, raw []byte) {
	fields, _, ok := message.Decode[message.Canvass](raw)
	c := w.canvassOf(fields.Spare)
	if !ok || c != nil && !c.isNews(now, fields.Round) || !w.isSigned(fields, raw) {
		return
	}
	if c == nil {
		c = &canvass{passed: map[site.ID]uint64{}}
		w.others = append(w.others, c)
	} else if runOf(fields.Round) != runOf(c.Round) {
		clear(c.passed)
		c.briefed, c.ended = 0, append(c.ended[max(0, len(c.ended)+1-mostRuns):], runOf(c.Round))
	}
	me := w.clerk.Me()
	c.Canvass, c.heardAt, c.upstream, c.pending = fields, now, from, !fields.Standby && w.clerk.Newest().Has(me.ID, me.Disk)
	if c.Failing() && c.Spare == w.keys.Terms().Newest().Leader() {
		w.failingUntil = now + silence
	}
	if c.Standby {
		w.node.Spread(from, uint64(fields.Spare), raw, control.Soon)
		w.node.HeardSpare(now, c.Spare)
		w.brief(now, c)
		return
	}
	w.node.Spread(from, uint64(fields.Spare), raw, control.Now)
	w.noteAwake(now)
	w.brief(now, c)
	if from != control.Here && w.node.PeerAt(from) == c.Spare && w.node.CanWrite() && w.keys.Outdated() == nil {
		w.node.Tell(from, 0, message.Encode(message.Second{ID: me.ID, Disk: me.Disk}, nil), control.Now)
	}
	if w.consider(now, c); !c.Returning && now >= w.silentAt && w.node.HoldsBranch() {
		w.HeardConsent(now, w.keys.Sign(message.Consent{Spare: c.Spare, Round: c.Round, Voter: me.ID, Disk: me.Disk, Holder: true}, nil))
	}
}

func (w *Watch) isSigned(fields message.Canvass, raw []byte) bool {
	if fields.Member && fields.Standby {
		_, signed := w.clerk.Signer(fields.Spare, fields.Disk, raw)
		return signed || w.keys.SignedByAppointee(fields.Spare, raw) || w.keys.SignedBySharedKey(raw)
	}
	return w.keys.SignedByAppointee(fields.Spare, raw)
}

// consider consents to a round once the post is silent, or at once if the post's own role is asked back.
func (w *Watch) consider(now time.Duration, c *canvass) {
	c.pending = c.pending && w.keys.Outdated() == nil && now < c.heardAt+canvassLife && c.Promised == w.keys.Ballot.Term && (c.Returning || !w.node.Bidding())
	if me := w.clerk.Me(); c.pending && (c.Returning || now >= w.silentAt) {
		c.pending = false
		w.HeardConsent(now, w.keys.Sign(message.Consent{Spare: c.Spare, Round: c.Round, Voter: me.ID, Disk: me.Disk, Links: uint8(len(w.node.Neighbours()))}, nil))
	}
}

// HeardConsent counts a consent at its spare, and elsewhere passes it on.
func (w *Watch) HeardConsent(now time.Duration, raw []byte) {
	consent, _, ok := message.Decode[message.Consent](raw)
	c, speaksFor := w.canvassOf(consent.Spare), consent.Voter
	if consent.Holder { // one is as good as thousands
		speaksFor = site.Nobody
	}
	if !ok || c == nil || !c.hasAsked(consent.Round) || consent.Round <= c.passed[speaksFor] {
		return
	}
	member, signed := w.clerk.Signer(consent.Voter, consent.Disk, raw)
	if !signed && !consent.Holder { // relays lack a holder's key, so its word is taken as its claim is
		return
	}
	if c.passed[speaksFor] = consent.Round; c.upstream != control.Here {
		// A holder's word must not replace its vote on the link.
		w.node.Tell(c.upstream, uint64(consent.Spare)*(site.MaxMembers+1)+uint64(min(speaksFor, site.MaxMembers)), raw, control.Now)
	} else if w.own != nil && consent.Spare == w.keys.Me().ID && consent.Round >= w.own.firstRound {
		if consent.Holder {
			w.own.holderUntil = now + canvassLife
			return
		}
		neighbours := w.node.Neighbours()
		w.own.consents[member], w.lookAt = now, now
		if len(neighbours) > 1 || consent.Links > 1 || member != w.clerk.Me() && !slices.Contains(neighbours, member.ID) {
			w.own.witnessedUntil = now + consentLife
		}
	}
}

// HeardSecond takes the neighbour that is quickest to offer in each round.
func (w *Watch) HeardSecond(from site.ID, raw []byte) {
	second, _, ok := message.Decode[message.Second](raw)
	if own := w.own; ok && own != nil && own.secondRound < w.lastRound && second.ID == from && w.keys.TabletKey(from) != nil {
		own.second, own.secondRound = second, w.lastRound
	}
}

// Left says that a link has ended. The next round finds another way.
func (w *Watch) Left(port control.Port) {
	for _, c := range w.others {
		if c.upstream == port {
			c.upstream = control.Here
		}
	}
}
