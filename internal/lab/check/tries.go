package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tidecast/internal/lab/record"
)

// The checker never sees a stamp. It knows in what order a crew really sent its reports, and holds the stream and the state to that.
// Two things can rightly defeat stamps, and both need a lost disk:
//
//   - A retry under a key that its node has forgotten seems new, until its first try reaches the post. If the post's disk
//     had lost that try, it may seem so until a post has had a whole log for datingTime, and the state must mark it.
//   - If some clock is wrong, a report may seem older than one from before the loss, until its sender hears of that one.

// longestCall is the longest urgent report that may pass longer ones.
const longestCall = 3 << 10

// isTry is true of a delivery of a report.
func (c claim) isTry() bool { return c.update != nil && c.update.isReport }

func (s *stream) reportOf(u *update) *report { return s.reports[u.ID-firstReportID] }

// mayHaveLost is true if a report's node may by then have started again on a disk that lacked it.
func (j *judge) mayHaveLost(r *report, at time.Duration) bool {
	spoilt := j.mesh.disks[r.sent.Node].spoilt
	return spoilt >= 0 && spoilt <= at && j.stoppedIn(r, r.Offered, at)
}

// seemsSentAt is when the try was made that readers got as that copy. Only a retry that its node had forgotten is later than the report.
func (j *judge) seemsSentAt(c claim) time.Duration {
	r := j.stream.reportOf(c.update)
	for _, retry := range r.retries {
		if retry.Sent == c.Sent && c.Sent != r.sent.Sent && j.mayHaveLost(r, retry.At) {
			return retry.At
		}
	}
	return r.Offered
}

// hasWrongClock reports that two reports show clocks which differ, or one that was set.
func (j *judge) hasWrongClock() bool {
	const tolerance = 500 * time.Millisecond
	lead := func(r *report) time.Duration { return time.Duration(r.sent.Sent)*time.Millisecond - r.Offered }
	return slices.ContainsFunc(j.stream.reports, func(r *report) bool {
		return r.sent.Sent > 0 && (lead(r)-lead(j.stream.reports[0])).Abs() > tolerance
	})
}

// clocksMayMislead is true of two reports of one crew that a wrong clock may have stamped in the wrong order.
func (j *judge) clocksMayMislead(older, newer *report) bool {
	return j.mayHaveLost(older, newer.Offered) && j.wrongClock() && !j.heardNewsSince(older.delivered, newer)
}

// heardNewsSince reports that the run which sent r had delivered an update that was offered after that time.
func (j *judge) heardNewsSince(since time.Duration, r *report) bool {
	for _, span := range j.readers[r.sent.Node].spans {
		for at, seq := range span.Steps() {
			if at >= r.Offered {
				break
			}
			if at <= since || j.stoppedIn(r, at, r.Offered) {
				continue
			}
			if c, _ := j.stream.delivery(span.Term, seq); c.update != nil && c.update.Offered > since {
				return true
			}
		}
	}
	return false
}

// copyOf is one number that a report has in a history.
type copyOf struct {
	*report
	folded
	// seemsAt is that of its report's earliest try so far.
	seemsAt time.Duration
	// isInDoubt says that it has beaten a later report only because its post could not read its first try.
	isInDoubt bool
}

// datingTime allows a post 5 s to read a mended hole, 5 s to begin its inquiry, and 5 s to log the true value.
const datingTime = 15 * time.Second

// isHiddenAt is true from when a post has logged a retry without its first try, until a post has had time to put that right.
func (r *report) isHiddenAt(at time.Duration) bool {
	isHidden, since := false, never
	for _, step := range r.hidings {
		switch {
		case step.At > at:
		case step.Step == record.ReportUncovered:
			since = min(since, step.At)
		default:
			isHidden, since = true, never
		}
	}
	return isHidden && (since == never || at < since+datingTime)
}

// mayBeIn is for a state that has the log as it was at that time.
func (c copyOf) mayBeIn(got record.State, at time.Duration) bool {
	return !c.isInDoubt || c.isHiddenAt(at) && strings.Contains(got.Unjudged, record.ValueName(record.ValueHash(c.Subject, c.seq, c.hash)))
}

// crewValue is what a history so far says of a crew's subject.
type crewValue struct {
	// may has the copies that the state may hold. That is one, unless a post has given no verdict.
	may     []copyOf
	newest  *report
	seemsAt map[*report]time.Duration
	// retries counts the reports that have come as forgotten retries, and again the copies that have put a value back.
	retries, again int
}

// mayBeat reports that one copy may rightly take or keep a subject against another.
func (j *judge) mayBeat(one, other copyOf) bool {
	return one.sent.ID >= other.sent.ID || one.seemsAt >= other.Offered || j.clocksMayMislead(one.report, other.report)
}

// addTry goes by the post's verdict, and holds that against the true order.
func (f *fold) addTry(j *judge, c claim, next folded) {
	r := j.stream.reportOf(c.update)
	v := cmp.Or(f.values[next.Subject], &crewValue{newest: r, seemsAt: map[*report]time.Duration{}})
	earlier, isKnown := v.seemsAt[r]
	own := copyOf{report: r, folded: next, seemsAt: min(j.seemsSentAt(c), cmp.Or(earlier, never))}
	if f.values[next.Subject], v.seemsAt[r] = v, own.seemsAt; r.sent.ID > v.newest.sent.ID {
		v.newest = r
	}
	if j.seemsSentAt(c) > r.Offered {
		v.retries++
	}
	mayBeNewest := j.mayBeat(own, copyOf{report: v.newest})
	if !mayBeNewest && c.MayRepeat && j.seemsSentAt(c) >= v.newest.Offered && r.isHiddenAt(c.at) {
		own.seemsAt, own.isInDoubt = j.seemsSentAt(c), true
	}
	loses := slices.ContainsFunc(v.may, func(held copyOf) bool { return j.mayBeat(held, own) })
	beaten := func(held copyOf) bool {
		return j.mayBeat(own, held) && (!held.isInDoubt || own.isInDoubt || mayBeNewest)
	}
	switch wins := len(v.may) == 0 || slices.ContainsFunc(v.may, beaten); {
	case c.Again && (!j.mayNeedAgain(v, c) || !isKnown && !j.mayLackHistory(c.at) && !j.wrongClock()):
		j.misread.add("%v's report %d came again as number %d, and no older one could have replaced it", oneNode(r.sent.Node), r.sent.ID, next.seq)
	case c.Superseded && !loses:
		j.misread.add("number %d is called superseded, but its sender had sent nothing later on its subject", next.seq)
	case !c.Superseded && !c.Unjudged && !wins:
		j.misread.add("number %d came late, and replaced a later report of its sender's", next.seq)
	case !c.Superseded && !c.Unjudged:
		v.may = []copyOf{own}
	case c.Unjudged && wins:
		v.may = append(slices.DeleteFunc(v.may, func(held copyOf) bool { return !j.mayBeat(held, own) }), own)
	}
}

// mayNeedAgain counts a copy that puts a value back. Each forgotten retry may cost one, or two if a post had to answer across a hole.
func (j *judge) mayNeedAgain(v *crewValue, c claim) bool {
	v.again++
	node := j.stream.reportOf(c.update).sent.Node
	spoilt, stops := j.mesh.disks[node].spoilt, slices.DeleteFunc(slices.Clone(j.stopsOf(node)), func(at time.Duration) bool { return at > c.at })
	return v.again <= v.retries || v.again <= 2*v.retries && j.mayLackHistory(c.at) || j.wrongClock() && spoilt >= 0 && spoilt <= c.at && v.again <= 2*v.retries+len(stops)
}

// settleTries is for the log's end, by when every try that still exists has reached the post.
func (f *fold) settleTries(j *judge) {
	for _, subject := range slices.Sorted(maps.Keys(f.values)) {
		v := f.values[subject]
		isPutRight := j.isOwed(v.newest) && !j.stoppedIn(v.newest, v.newest.Offered, never) && !j.hasKeys(v.newest.sent.Node)
		mayStand := func(held copyOf) bool {
			if held.isInDoubt {
				return held.seemsAt >= v.newest.Offered && held.isHiddenAt(j.end)
			}
			return held.report == v.newest || held.seemsAt >= v.newest.Offered && !j.firstTrySurvives(held.report) || j.clocksMayMislead(held.report, v.newest) && !isPutRight
		}
		if slices.ContainsFunc(v.may, mayStand) {
			v.may = slices.DeleteFunc(v.may, func(held copyOf) bool { return !mayStand(held) })
		} else if len(v.may) > 0 {
			j.misread.add("%s ends at report %d, though its sender's report %d is later, and nothing hid that", subject, v.may[0].sent.ID, v.newest.sent.ID)
		}
	}
}

// hasKeys is true of a crew whose reports may all be retries, for all that its node knows.
func (j *judge) hasKeys(node int) bool {
	return slices.ContainsFunc(j.stream.reports, func(r *report) bool { return r.sent.Node == node && len(r.retries) > 0 })
}

// firstTrySurvives reports that a neighbour must have brought a report's first try, or a branch that had it must have come back.
func (j *judge) firstTrySurvives(r *report) bool {
	end := j.end + time.Second
	onABranch := len(r.retries) > 0 && r.delivered < r.retries[0].At && j.mesh.holesFrom > j.end && j.mesh.at(end).whole() && j.mesh.firstSpoiltBut(r.sent.Node) == never
	return j.mesh.whyNotAccepting(end) == "" && !j.stolenBy(end) && (onABranch || j.neighbourKeeps(r))
}

// isCall is true of a short urgent report.
func (r *report) isCall() bool { return r.Urgent && r.Bytes <= longestCall }

// mustFollow reports that r is to be published after an earlier report of its sender's. A routine one with a subject keeps no order.
func (r *report) mustFollow(earlier *report) bool {
	if r.Urgent != earlier.Urgent || r.sent.ID <= earlier.sent.ID {
		return false
	} else if r.Urgent {
		return earlier.isCall() || !r.isCall()
	}
	return r.sent.Subject == "" && earlier.sent.Subject == ""
}

// checkTries has each report count once in a history, and in its sender's order, unless readers are told why not.
func (j *judge) checkTries(l *line, found *breaches) {
	type numbered struct {
		*report
		claim
	}
	ordered, newest, counted := map[crewLane][]numbered{}, map[crewLane]uint64{}, map[*report]uint64{}
	for i, c := range l.claims {
		if !c.isTry() {
			continue
		}
		r, seq := j.stream.reportOf(c.update), uint64(i+1)
		node, lane := oneNode(r.sent.Node), r.lane("")
		switch {
		case c.MayRepeat && !j.mayLackHistory(c.at):
			found.add("%v's report %d may repeat as number %d, though no post could have a hole", node, r.sent.ID, seq)
		case (c.Passed || c.Unjudged) && j.isUntroubledUntil(c.at):
			found.add("%v's report %d is marked as in doubt as number %d, though nothing had gone wrong", node, r.sent.ID, seq)
		case c.Again && r.sent.Subject == "":
			found.add("%v's report %d came again as number %d, and has no subject to take back", node, r.sent.ID, seq)
		case c.Again || c.MayRepeat:
		case counted[r] > 0:
			found.add("%v's report %d is in the stream twice, as numbers %d and %d", node, r.sent.ID, counted[r], seq)
		default:
			counted[r] = seq
		}
		if l.seqOf[r.index] != seq || !r.Urgent && r.sent.Subject != "" {
			continue
		}
		// Those that follow the one which passed it have passed nothing that they knew of.
		if r.sent.ID < newest[lane] {
			at := slices.IndexFunc(ordered[lane], func(ahead numbered) bool {
				return ahead.mustFollow(r) && !j.mayPassUnmarked(ahead.claim, c)
			})
			isMarked := func(ahead numbered) bool { return ahead.Passed && ahead.sent.ID > r.sent.ID }
			if at >= 0 && !c.Recovered && !slices.ContainsFunc(ordered[lane][:at+1], isMarked) {
				found.add("%v's report %d is number %d, after its report %d", node, r.sent.ID, seq, ordered[lane][at].sent.ID)
			}
		}
		ordered[lane], newest[lane] = append(ordered[lane], numbered{r, c}), max(newest[lane], r.sent.ID)
	}
}

// mayPassUnmarked is true if a report's node may not have known of an earlier one. That must then have the mark, unless nothing shows it to be late.
// A rescue waits for no sender, so a thief's may follow it.
func (j *judge) mayPassUnmarked(ahead, late claim) bool {
	sent, earlier := j.seemsSentAt(ahead), j.stream.reportOf(late.update)
	wasUnknown := j.forgotBy(earlier, sent) || earlier.queued == never && j.stoppedIn(earlier, earlier.Offered, sent)
	seemsInTurn := j.seemsSentAt(late) >= sent || j.clocksMayMislead(earlier, j.stream.reportOf(ahead.update))
	return wasUnknown && (late.Passed || ahead.Recovered || seemsInTurn) || ahead.Recovered && j.thiefMayHave(earlier)
}

// mayLackHistory reports that a post may by then have had a hole, or have failed to read its log.
func (j *judge) mayLackHistory(at time.Duration) bool {
	return j.mesh.holesFrom <= at || slices.ContainsFunc(j.run.Faults, func(f record.Fault) bool {
		return f.Kind == record.Unreadable && f.At <= at && slices.Contains(j.scenario.Posts(), f.Node)
	})
}

// isUntroubledUntil reports that no event or fault had come by then.
func (j *judge) isUntroubledUntil(at time.Duration) bool {
	s := j.scenario
	return (len(s.Events) == 0 || s.Events[0].At > at) && !slices.ContainsFunc(j.run.Faults, func(f record.Fault) bool { return f.At <= at && f.Kind != record.Followed }) && !j.boxes.died
}

// isOutdatedIn reports that a history has a later report that may replace r.
func (r *report) isOutdatedIn(l *line) bool {
	for later := r.next; later != nil && !r.Urgent; later = later.next {
		if l.seqOf[later.index] > 0 {
			return true
		}
	}
	return false
}

// checkFateOfTry finds a report that is missing, or of which its node has said something false.
func (j *judge) checkFateOfTry(r *report, found *breaches) {
	node, line := oneNode(r.sent.Node), j.readers[j.witnessOf(r)].line
	gaveWay := (r.replaced || !j.isOwed(r)) && r.isOutdatedIn(line) || r.isOutdatedByAThief(j, line)
	switch {
	case r.replaced && (r.Urgent || r.next == nil):
		found.add("%v said that its report %d was replaced, and nothing could replace it", node, r.sent.ID)
	case !gaveWay && j.isMissing(r):
		found.add("%v queued its report %d at %v and stayed connected, and the stream lacks it", node, r.sent.ID, r.queued)
	}
}

// isOutdatedByAThief is true of a position that a thief may have accepted. It is not sent again once there is a later one.
func (r *report) isOutdatedByAThief(j *judge, l *line) bool {
	return !r.Urgent && r.next != nil && r.ack != nil && j.stolenBy(r.ack.At) && (r.isOutdatedIn(l) || j.stoppedIn(r, r.queued, never))
}
