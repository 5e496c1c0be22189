package repeat

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/store"
)

// An update is as old as its first copy. A post may take a retry for new, and learn better only from a branch.
// If readers then hold an older update of the subject than the latest, the post gives them the latest again. See journal/superseded-updates.md.

// fewVersions of a subject are remembered, until that proves too few. Each publisher needs one for each side on which it has written.
const fewVersions = 64

// contest is what the history since the fork says of one subject.
type contest struct {
	// holder is what readers have, even if that is a removal.
	holder version
	// versions may yet prove to be the latest, though superseded or replaced. They are in the order of the stream.
	versions []version
	// partial says that earlier ones have been left out. Each widening makes room for four times as many.
	partial   bool
	widenings int
}

// enter takes the versions of a subject in any order, and however often.
func (e *Events) enter(c contest, v version) contest {
	if !v.superseded && (v.seq > c.holder.seq || !v.isCopyOf(c.holder)) {
		c.holder = e.laterOf(c.holder, v)
	}
	if v.superseded && v.place.Seq == 0 || slices.ContainsFunc(c.versions, func(other version) bool { return v.isCopyOf(other) || e.outlasts(other, v) }) {
		return c
	}
	c.versions = slices.DeleteFunc(c.versions, func(other version) bool { return e.outlasts(v, other) })
	at, _ := slices.BinarySearchFunc(c.versions, v.seq, func(other version, seq uint64) int { return cmp.Compare(other.seq, seq) })
	c.versions = slices.Insert(c.versions, at, v)
	if len(c.versions) > fewVersions<<(2*c.widenings) {
		c.versions, c.partial = slices.Delete(c.versions, 0, 1), true
	}
	return c
}

func (v version) isCopyOf(other version) bool {
	return v.publisher == other.publisher && v.counter == other.counter && v.place == other.place
}

// outlasts reports that no first copy of the earlier version could change which is the latest.
func (e *Events) outlasts(v, earlier version) bool {
	return v.publisher == earlier.publisher && (e.countsAlike(v, earlier) || e.onOneSide(v.place, earlier.place)) && v.counter > earlier.counter &&
		(earlier.superseded || v.seq > earlier.seq && (!v.recovered || e.onOneSide(v.place, earlier.place)))
}

// open is the versions since the last that nothing could follow. It is nil unless a retry has proved older than it was taken to be.
func (c contest) open() []version {
	from := len(c.versions) - 1
	for from > 0 && c.versions[from].mayBeOlder() {
		from--
	}
	open := c.versions[max(from, 0):]
	if !c.holder.predated && !slices.ContainsFunc(open, func(v version) bool { return v.predated }) {
		return nil
	}
	return open
}

// mayBeOlder reports that what precedes a version in the stream could still be the later.
func (v version) mayBeOlder() bool { return v.predated || v.recovered && v.place.Seq > 0 }

// latestOf is the holder, unless some versions are open. Those are then judged again.
func (e *Events) latestOf(c contest) (latest version) {
	open := c.open()
	if open == nil {
		return c.holder
	}
	for _, v := range open {
		if e.follows(v.firstCopy(), latest) {
			latest = v
		}
	}
	return latest
}

func (v version) firstCopy() version {
	if v.predated {
		v.place, v.recovered, v.knownAt = v.twin, true, unnumbered
	}
	return v
}

// Repeats says that the stream has another copy of a stranded update, which is as old as the first of the two.
// It reports whether that is news which could decide between updates of its subject.
func (e *Events) Repeats(r packet.Record) (isNews bool) {
	subject, has := SubjectOf(r)
	if !has || r.Origin.Seq == 0 {
		return false
	}
	stranded := e.waitingVersion(r)
	if latest, has := e.latest[subject]; has && e.pair(&latest, stranded) {
		e.latest[subject] = latest
	}
	c := e.subjects.get(subject)
	if c.holder.seq == 0 && len(c.versions) == 0 {
		return false
	}
	isKnown := slices.ContainsFunc(c.versions, func(v version) bool { return v.publisher == r.Publisher && v.counter >= r.Counter })
	isNews = e.pair(&c.holder, stranded) || c.partial && !isKnown && !e.wasNeverAccepted(stranded) // it may date one that is left out
	for i := range c.versions {
		isNews = e.pair(&c.versions[i], stranded) || isNews
	}
	if e.subjects.put(subject, c); isNews {
		e.disputed = append(e.disputed, subject)
	}
	return isNews
}

// pair reports whether it has made a stranded copy the twin of a version.
func (e *Events) pair(v *version, stranded version) bool {
	isRetry := e.countsAlike(*v, stranded) && v.counter == stranded.counter
	isFirst := stranded.time.Before(v.time)
	if !isRetry && (v.event == 0 || v.event != stranded.event) || e.onOneSide(v.place, stranded.place) || v.twin.Seq > 0 && !isFirst {
		return false
	}
	if isRetry && e.wasNeverAccepted(stranded) {
		return false
	}
	if v.twin, v.retried = stranded.place, isRetry; isFirst {
		v.time, v.predated = stranded.time, isRetry && !e.isFromBeforeItsFork(stranded)
	}
	return true
}

// wasNeverAccepted reports that no term has been forced on either side since the fork, so that this history has all that any post accepted.
func (e *Events) wasNeverAccepted(stranded version) bool {
	theirs := e.x.terms.Find(stranded.place.Term)
	for common := range theirs.Line {
		for own := range e.x.term.Line {
			if own == common {
				return e.x.term.SureSince(common.ID()) && theirs.SureSince(common.ID())
			}
		}
	}
	return false
}

// isFromBeforeItsFork shows a branch whose clock was behind.
func (e *Events) isFromBeforeItsFork(stranded version) bool {
	fork := lineage.Share(e.x.terms.Find(stranded.place.Term), e.x.term)
	return e.timeOf(max(fork.Packets, 1)-1).Sub(stranded.time) >= clockSlack
}

// Restate offers a copy of each subject's latest update, where readers hold another. It stops at one that is not taken, and reports whether all were.
func (e *Events) Restate(now time.Duration, take func(packet.Record) bool) (all bool) {
	if len(e.disputed) > 0 && !e.readOn(now) {
		return false
	}
	slices.Sort(e.disputed)
	if e.disputed = slices.Compact(e.disputed); len(e.disputed) > 0 && e.widens() {
		return false
	}
	for ; len(e.disputed) > 0; e.disputed = e.disputed[1:] {
		latest, isOwed := e.owed(e.disputed[0])
		if !isOwed {
			continue
		}
		taken := true // one that is lost for good leaves nothing to give
		e.x.readLabelled(latest.n, func(r packet.Record, _ packet.Packet, seq uint64) {
			if seq == latest.seq {
				r.Body, r.Origin, r.Recovered, r.Restated = slices.Clone(r.Body), latest.place, true, true
				r.Superseded, r.Unjudged, r.Again = false, false, false
				taken = take(r)
			}
		})
		if !taken {
			return false
		}
	}
	return true
}

// LacksVersionsFor follows ReadFor. It reports that a retry holds the subject, and that what it replaced must first be read again.
func (e *Events) LacksVersionsFor(r packet.Record) bool {
	subject, _ := SubjectOf(r)
	c := e.subjects.get(subject)
	if open := c.open(); !c.partial || len(open) == 0 || !open[0].mayBeOlder() {
		return false
	}
	e.disputed = append(e.disputed, subject)
	return e.widens()
}

// widens reports that the history is to be read again, for disputed subjects whose latest version may have been left out.
func (e *Events) widens() bool {
	for _, subject := range e.disputed {
		if c := e.subjects.get(subject); c.partial && !slices.ContainsFunc(c.versions, func(v version) bool { return !v.mayBeOlder() }) {
			c.partial, c.widenings = false, c.widenings+1
			e.subjects.put(subject, c)
			e.unread.Add(store.Span{From: e.from, To: e.x.unreleased().To})
		}
	}
	return len(e.unread) > 0
}

// Owes reports that readers still need a copy that Restate has offered.
func (e *Events) Owes(r packet.Record) bool {
	subject, _ := SubjectOf(r)
	latest, isOwed := e.owed(subject)
	return isOwed && latest.isCopyOf(e.waitingVersion(r))
}

func (e *Events) owed(subject uint64) (latest version, isOwed bool) {
	c := e.subjects.get(subject)
	latest = e.latestOf(c)
	return latest, !latest.isCopyOf(c.holder)
}
