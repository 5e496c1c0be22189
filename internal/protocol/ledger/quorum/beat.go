package quorum

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/panel"
)

// A receipt stays true, but says nothing of whether its witness is still there. So the post's duty carries a beat,
// which each witness that can write echoes, even while nothing is published.
const (
	beatGap = time.Second
	// EchoLife is how long an echo counts. It runs from the echo's arrival, since a loop of slow links may take longer.
	EchoLife = 5 * time.Second
	// An echo that is lateBeats old may have lain at a relay through a split. It counts only if it follows another, as on a slow loop.
	lateBeats = 3
	// Lease is how long after its echo a witness lets no other post open a term, unless this one has given way. It is
	// less than the silence before a takeover, so only a promotion ever waits for it.
	Lease = 2500 * time.Millisecond
)

// clock is the post's count of the seconds in its term, as far as it was awake for them.
type clock struct {
	count uint32
	at    time.Duration
	// first is the first since the post was last frozen. Echoes of earlier ones may have lain in a socket for any time.
	first uint32
	// madeAt has the times of the latest beats, by their counts.
	madeAt [64]time.Duration
}

// Beat returns the beat that the post's duty is to carry now, and when the next is due.
func (t *Tally) Beat(now time.Duration) (beat message.Beat, next time.Duration) {
	b := &t.clock
	if second := now.Truncate(beatGap); b.count == 0 || second > b.at { // idle links beat on the second too
		if b.count++; b.count == 1 || now > b.at+EchoLife {
			b.first = b.count
		}
		b.at, b.madeAt[int(b.count)%len(b.madeAt)] = second, now
	}
	return message.Beat{Count: b.count, Hurried: t.Witnesses(now+EchoLife/2) < Size}, b.at + beatGap
}

// Overdue is how long ago the lease of the newest beat that two of the panel have echoed ran out, or 0. The post may have had a successor since.
func (t *Tally) Overdue(now time.Duration) time.Duration {
	b := &t.clock
	echo, _ := t.ofPanel().agreed(func(r receipt) uint64 { return uint64(r.echo) })
	if echo == 0 || uint64(b.count)-echo >= uint64(len(b.madeAt)) {
		return now
	}
	return max(0, now-b.madeAt[echo%uint64(len(b.madeAt))]-Lease)
}

// Echoing lists those of some members that have echoed a later beat than that one, and have been heard within two beats' time.
func (t *Tally) Echoing(now time.Duration, members panel.Members, after message.Beat) (echoing panel.Members) {
	for _, r := range t.receipts.among(members, nil) {
		if r.echo > after.Count && t.isLive(now, &r) && now < r.heardUntil-EchoLife+2*beatGap {
			member, _ := members.Find(r.witness, r.disk)
			echoing = append(echoing, member)
		}
	}
	return echoing
}

func urgencyOf(beat message.Beat) control.Urgency {
	if beat.Hurried {
		return control.Soon
	}
	return control.Idle
}

// renew dates a receipt that is about to replace its witness's last.
func (t *Tally) renew(now time.Duration, r *receipt) {
	var old receipt
	if at := t.receipts.of(r.witness); at >= 0 {
		old = t.receipts[at]
	}
	b := t.clock
	if r.liveUntil = old.liveUntil; r.echo <= old.echo || r.echo < b.first || r.echo > b.count || now > b.at+EchoLife {
		r.echo, r.heardUntil = old.echo, old.heardUntil
	} else if r.heardUntil = now + EchoLife; b.count-r.echo < lateBeats || now < old.heardUntil {
		r.liveUntil = r.heardUntil
	}
}
