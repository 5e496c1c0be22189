package repeat

import (
	"slices"

	"tidecast/internal/base/packet"
)

// mostReplaced is how many publishers' last updates of a subject are remembered, in case those that replaced them are only retries.
const mostReplaced = 8

// contest has the last update of each publisher of a subject, in order. The last holds it, even if that is a removal.
type contest []version

func (c contest) holder() (v version) {
	if len(c) > 0 {
		v = c[len(c)-1]
	}
	return v
}

// enter takes the versions of a subject in any order.
func (e *Events) enter(c contest, v version) contest {
	at := len(c)
	for at > 0 && e.laterOf(c[at-1], v).place != v.place {
		at--
	}
	isSamePublisher := func(other version) bool { return other.publisher == v.publisher }
	if slices.ContainsFunc(c[at:], isSamePublisher) {
		return c
	}
	if own := slices.IndexFunc(c, isSamePublisher); own >= 0 {
		if c[own].seq == v.seq { // it has been read again, and its twin may not be
			return c
		}
		c, at = slices.Delete(c, own, own+1), at-1
	}
	c = slices.Insert(c, at, v)
	return slices.Delete(c, 0, max(len(c)-1-mostReplaced, 0))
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
	for i := range e.subjects[subject] {
		isNews = e.pair(&e.subjects[subject][i], stranded) || isNews
	}
	return isNews
}

// pair reports whether it has made a stranded copy the twin of a version.
func (e *Events) pair(v *version, stranded version) bool {
	isRetry := v.publisher == stranded.publisher && v.counter == stranded.counter
	isFirst := stranded.time.Before(v.time)
	if !isRetry && (v.event == 0 || v.event != stranded.event) || e.onOneSide(v.place, stranded.place) || v.twin.Seq > 0 && !isFirst {
		return false
	}
	if v.twin, v.retried = stranded.place, isRetry; isFirst {
		v.time = stranded.time
	}
	return true
}
