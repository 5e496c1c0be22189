package ledger

import (
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/quorum"
)

// enrolmentTurn is how much longer a member waits to tell its certificate, for each doubling of the members after it.
const enrolmentTurn = 2 * time.Second

// The post's witnesses take turns to welcome late members, since every node keeps each such word for good.
const welcomeTurns, welcomeTurn = 16, 25 * time.Millisecond

// tellEnrolment spreads this member's certificate, where no census covers its number. The last member's covers all, so the others wait for that.
func (l *Ledger) tellEnrolment(now time.Duration) {
	l.welcomeLateMembers(now)
	later, unvouched := l.keys.Unvouched()
	if !unvouched || l.outbox == nil {
		return
	}
	if due := l.facts.NewsAt() + time.Duration(bits.Len(uint(later)))*enrolmentTurn; now < due {
		l.choresBy(due)
	} else {
		l.learn(now, nil, message.Encode(message.Enrolment{}, l.me.Certificate))
	}
}

// welcomeLateMembers tells that this node has saved their count, unless another earlier member does so first.
func (l *Ledger) welcomeLateMembers(now time.Duration) {
	if l.outbox == nil || !l.keys.OwesWelcome() || l.keys.Shuns(&l.me.Member) || l.facts.Err() != nil {
		return
	}
	turn := time.Duration(bits.Len(uint(l.me.ID))) * enrolmentTurn
	if l.witness.OnDuty() {
		turn = time.Duration(l.me.ID%welcomeTurns) * welcomeTurn
	}
	if due := l.facts.NewsAt() + turn; now < due || !l.facts.AllSaved() {
		l.choresBy(max(due, now+welcomeTurn))
	} else {
		l.learn(now, nil, l.keys.SignWelcome())
	}
}

// welcomeEarlierWitnesses is for a post that has just been upgraded. An earlier release asked for no welcome, so the site
// already depends on its panel, or on any tablet if it had none.
func (l *Ledger) welcomeEarlierWitnesses() {
	if !l.state.Upgraded || l.state.Opening == nil || l.outbox == nil || l.keys.Shuns(&l.me.Member) {
		return
	}
	highest := site.ID(site.MaxMembers)
	if ids := l.clerk.Newest().IDs(); len(ids) > 0 {
		highest = slices.Max(ids)
	}
	l.facts.Add(l.keys.WaiveWelcome(highest))
}

// awaitedWelcomers lists the earlier members, while a post lacks witnesses and may not count the late ones.
func (p *post) awaitedWelcomers(now time.Duration) []site.ID {
	keys := p.l.keys
	highest, late := keys.Welcomed()
	if !late || p.tally.Willing(now) >= quorum.Size {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(keys.Roster), func(id site.ID) bool { return id > highest || !keys.MayHold(id) })
}
