package mqtt

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"time"
)

// MQTT tells neither of dropped messages nor of a broker that has gone back to an earlier save. Packet ids are the only sign, and they come round.
// So unless a connection resumes where the last one ended, all that waited for it is in doubt. See journal/shown-to-be-new.md.

// packetIDs is how many there are. They run from 1.
const packetIDs = 1<<16 - 1

// isAfter says whether a broker that counts gives one packet id after another.
func isAfter(id, other uint16) bool {
	return stepTo(id, other) <= packetIDs/2
}

// stepTo is 1 for the next id, and packetIDs for the same one.
func stepTo(id, from uint16) uint64 { return uint64(int(id)-int(from)-1+2*packetIDs)%packetIDs + 1 }

const (
	// untilDrained is more ids than any backlog has.
	untilDrained = 1 << 52
	// longestSaveGap is mosquitto's default.
	longestSaveGap = 30 * time.Minute
)

// numbering is what one connection's packet ids have shown.
type numbering struct {
	lastID uint16
	// isTriedToCount says that trial messages have shown a broker that counts, and followsOwn that no other bridge has read the queue since this one.
	isTriedToCount, followsOwn bool
	// hasHadNews says that it has shown where it resumes, and hasBeenEmpty that all has come which waited for it.
	hasHadNews, hasBeenEmpty bool
	// isPastRepeats says that a doubted delivery was not the one that its id had brought before. A saved queue comes first, so the rest are not either.
	isPastRepeats bool
	// endOfDoubt is the payload of a trial message that follows the backlog.
	endOfDoubt   string
	hasSoughtGap bool
}

// jump is what a packet id shows: that the broker has dropped so many, or has gone back by so many. With both it is not known which.
type jump struct{ missing, back uint64 }

// advance notes a delivery's packet id. One that has been sent before, and is not published again, is no news and shows nothing.
func (q *queue) advance(a *arrival, isNews bool) (j jump, isDoubted bool) {
	k := &q.known
	step := stepTo(a.packetID, k.PacketID)
	missing, back := max(step, k.Skips+1)-k.Skips-1, packetIDs+1-step
	mayBeBack := k.PacketID != 0 && (k.Span == 0 || back < k.Span) && (missing > 0 || q.isRecentLap(a))
	wasCounting, isFirst := k.Counts, !q.hasHadNews
	if q.noteNumbering(a); !isNews && (mayBeBack || k.PacketID != 0 && !isAfter(a.packetID, k.PacketID)) {
		return j, k.Doubted > 0
	}
	switch {
	case k.PacketID == 0:
		k.Span = cmp.Or(k.Span, packetIDs/2) // of a session that this folder has not begun
	case !isNews:
	case isFirst && mayBeBack:
		if j.back = back; back > packetIDs/2 && q.followsOwn {
			j.missing = missing
		}
	case (!isFirst || q.followsOwn) && (k.Counts || wasCounting && q.isTriedToCount && a.packetID > 1):
		j.missing = missing
	}
	q.spend(step, j.back)
	if isFirst && !k.Counts {
		j = jump{}
	}
	isDoubted = k.Doubted > 0
	k.PacketID, k.Skips, k.Doubted, q.hasHadNews = a.packetID, a.skips, max(k.Doubted, 1)-1, q.hasHadNews || isNews
	return j, isDoubted
}

// spend counts the ids that a step passes over. A step back puts as many in doubt as the session can have used.
func (q *queue) spend(step, back uint64) {
	switch k := &q.known; {
	case back == 0:
		if k.Doubted -= min(step-1, k.Doubted); k.Span > 0 {
			k.Span += step
		}
	case q.hasBeenEmpty:
	case k.Span == 0:
		k.Doubted = untilDrained
	default:
		k.Doubted += back + (k.Span-back)/packetIDs*packetIDs
	}
}

// skipsAfter counts the filters whose copies mosquitto may number and leave out, as it does for a queue that it has read from its disk.
func (r *reader) skipsAfter(q *queue, a *arrival) (skips uint64) {
	var own meaning
	if len(a.ids) == 1 {
		own, _ = r.meaningOf(q.name, a.ids[0], a.topic)
	}
	for _, list := range [][]place{r.Plan.Filters, r.Ending} {
		for _, f := range list {
			if f.Queue == q.name && own.Filter != "" && f.Filter != own.Filter && matches(f.Filter, a.topic) && byRank(own.Filter, f.Filter) < 0 {
				skips++
			}
		}
	}
	return skips
}

// isRecentLap tells a broker that has gone back by just one round of ids, as far as the readings differ.
func (q *queue) isRecentLap(a *arrival) bool {
	before := q.sightings[a.packetID]
	return before.Hash == a.hash && q.sightings[q.known.PacketID].Hash != a.hash && time.Since(before.At) < longestSaveGap
}

// noteNumbering finds out whether the broker counts its packet ids upwards, or uses free ones again. Gaps say nothing.
func (q *queue) noteNumbering(a *arrival) {
	if q.lastID != 0 && !isAfter(a.packetID, q.lastID) {
		q.known.Counts, q.known.Reuses = false, true
	} else if q.hasFreedIDs && a.isUnprompted && !a.again && !q.known.Reuses {
		q.known.Counts = true
	}
	q.lastID, q.arrivals = a.packetID, q.arrivals+1
}

func (q *queue) endDoubt() { q.known.Doubted, q.hasBeenEmpty = 0, true }

func (r *reader) tellOf(j jump) {
	const dropped, advice = "the broker has dropped %d readings or more, since its queue was full or they had expired", "; for mosquitto, set max_queued_messages 0"
	const goneBack = "has gone back to an earlier save, so up to %d readings may come twice, and any that it took since then and had not sent are lost"
	switch {
	case j.missing > 0 && j.back > 0:
		r.Count(int(j.missing), dropped+advice+". Or else it "+goneBack, j.missing, j.back)
	case j.missing > 0:
		r.Count(int(j.missing), dropped+advice, j.missing)
	case j.back > 0:
		r.Count(int(j.back), "the broker "+goneBack, j.back)
	}
}

// sendTrials puts messages of its own through the queues. One ends a doubt though the queue is never idle. The other follows
// the backlog, and its packet id shows what the broker has dropped after the last reading.
func (r *reader) sendTrials() {
	for _, q := range r.queues {
		send := func(token string) {
			q.out = append(q.out, q.trial(fmt.Sprintf("$tidecast/%s/%s", r.Site, shortHash(8, "%s", q.name)), token)...)
		}
		switch {
		case !r.brokerCounts || r.isStopping:
		case q.known.Doubted > 0 && q.endOfDoubt == "":
			q.endOfDoubt = rand.Text()
			send(q.endOfDoubt)
		case q.isIdle && q.SessionPresent && !q.hasSoughtGap && filtersIn(r.Plan.Filters, q.name) != nil:
			q.hasSoughtGap = true
			send("")
		}
	}
}
