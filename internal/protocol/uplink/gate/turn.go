package gate

import (
	"slices"
	"time"

	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/try"
)

const (
	// patience is how long a try waits for a report that nobody may have any more, or for history.
	patience = 30 * time.Second
	// keyPatience is how long an urgent one waits if only its key may be older than that history, since it is most likely new.
	keyPatience = 2 * time.Second
	// mostThrough is far more reports than can have their turn between one and the next of the same holder.
	mostThrough = 32

	// An urgent report costs extraPrice more than its bytes. After rationPatience at the limit, short ones may cost one part in backlogDiscount.
	extraPrice, rationPatience, backlogDiscount = 250, 10 * time.Second, 16
	// dearest is left of a ration by any report that is not short.
	dearest = 48 << 10

	earlierIsAwaited = "the post waits for an earlier report of this tablet"
	rationIsUsed     = "this tablet has used its share of the lane for urgent updates"
	historyIsAwaited = "the post waits for a part of its log, which may have this report"
)

// advance offers a try if its turn has come, and reports whether those behind it may go on.
func (g *Gate) advance(now time.Duration, l *line, a *arrival) bool {
	if l.byID[a.ID] != a || a.offered {
		return true
	}
	if now < a.retryAt || g.searches <= 0 {
		return false
	}
	if l.holdsEarlier(a) {
		a.why = earlierIsAwaited
		return false
	}
	isClear := l.isClear(now, a)
	if isClear && a.Urgent && !g.isWithinRation(now, l.author, a) {
		a.why = rationIsUsed
		return false
	}
	g.searches--
	s := g.standing(now, a.Author, &a.Head)
	if isDone(s, &a.Head) { // as when a rescue has brought it, and its holder has let it go
		l.noteStamp(s.Stamp)
		if g.drop(l, a); isClear {
			l.noteTurn(&a.Head)
		}
		return true
	}
	if a.why, a.retryAt = "", now+reviewGap; !isClear {
		a.why = earlierIsAwaited
		return false
	}
	label, waits := a.Label(), s.Busy
	if !s.Found && !waits {
		if label.Passed, waits = g.judgeOrder(now, l, a); waits {
			a.why = earlierIsAwaited
		} else if label.MayRepeat, waits = g.judgeRepeat(now, a, s.Hidden); waits {
			a.why = historyIsAwaited
		}
	}
	if waits {
		return false
	}
	var follows ledger.PublisherID
	if mayHaveSubject := a.Urgent || a.Stamp.IsZero(); mayHaveSubject && !l.hasHadTurn(Turn{a.After, a.AfterRun}) {
		follows = a.Author.Publisher(a.Urgent, a.After)
	}
	label.Passed = label.Passed || !s.Found && (a.MayPass || g.mayBeLate(l, a) || g.mayPassUnseen(now, l, a))
	if a.Urgent && !a.Stamp.IsZero() {
		label.Proof = string(a.Proof())
	}
	g.isBeaten(now, a.Author, &a.Head)
	price := g.price(now, l.author, a)
	a.offered = true
	g.config.Stream.Offer(now, ledger.Offer{
		Publisher: a.Publisher, Counter: 1, Line: a.Author.Publisher(a.Urgent, try.ID(a.Lane())), Follows: follows, Alike: true, New: true,
		Body: a.Body, Label: label, Urgent: a.Urgent && !a.Rank.IsStatement(), Streamed: !a.Urgent,
		Done: func(now time.Duration, outcome ledger.Outcome) {
			if a.offered, a.why, a.retryAt = false, outcome.Reason, now+max(outcome.RetryAfter, reviewGap); outcome.Verdict == ledger.Accepted {
				g.drop(l, a)
				l.noteStamp(label.Stamp)
				l.noteTurn(&a.Head)
			}
		},
	})
	if a.Urgent && a.offered {
		l.author.ration = l.author.ration.Spend(now, price)
	}
	return a.offered
}

// isDone reports that the stream has no use for a try.
func isDone(s ledger.ReportStanding, h *try.Head) bool {
	return s.Found && h.IsCoveredBy(s.Stamp)
}

// standing also looks for an urgent retry among the routine reports, where an earlier release sent a call whose caller had not asked for more.
// An ID covers what was asked for, so no other report can be found there.
func (g *Gate) standing(now time.Duration, author *try.Author, h *try.Head) ledger.ReportStanding {
	s := g.config.Stream.FindReport(now, author.Publisher(h.Urgent, h.ID))
	if h.Urgent && !h.First && !s.Found && !s.Busy {
		if routine := g.config.Stream.FindReport(now, author.Publisher(false, h.ID)); isDone(routine, h) {
			return routine
		}
	}
	return s
}

func (g *Gate) find(now time.Duration, publisher ledger.PublisherID) ledger.ReportStanding {
	g.searches--
	return g.config.Stream.FindReport(now, publisher)
}

// noteTurn has a report vouch for those before it. To be in the log is not enough for that, since a retry is there from
// an earlier run, and a rescue waits for no holder.
func (l *line) noteTurn(h *try.Head) {
	if through := *l.through; h.LaneOf(0) != try.Values && !slices.Contains(through, TurnOf(h)) {
		*l.through = append(through[max(len(through)+1-mostThrough, 0):], TurnOf(h))
	}
}

// mayPassUnseen reports that the report before this one is in the log, but vouches for none before it: it is a retry from an earlier
// disk, or a rescue brought it. Only their author knows of those, and what it said on another branch is void, since it had yet to recall them.
func (g *Gate) mayPassUnseen(now time.Duration, l *line, a *arrival) bool {
	if l.hasHadTurn(Turn{a.After, a.AfterRun}) {
		return false
	}
	stream, s := g.config.Stream, g.find(now, a.Author.Publisher(a.Urgent, a.After))
	if s.Recovered && stream.SharedPackets(a.Heard) <= min(s.Packet, stream.TermStart()) {
		return true
	}
	return s.Found && s.Stamp.Run != a.AfterRun && now >= a.byAuthor.until
}

func (l *line) hasHadTurn(t Turn) bool {
	a := l.byID[t.ID]
	return t.ID == 0 || a != nil && a.offered && a.Stamp.Run == t.Run || slices.Contains(*l.through, t)
}

// hasOffered is true if any try of that report has had its turn.
func (l *line) hasOffered(id try.ID) bool {
	return id == 0 || l.byID[id] != nil && l.byID[id].offered || slices.ContainsFunc(*l.through, func(t Turn) bool { return t.ID == id })
}

// isOverdue does not count the time for which the author's own backlog has held its lane.
func (l *line) isOverdue(now time.Duration, a *arrival) bool {
	return a.Urgent && now >= max(a.since, l.author.heldAt)+patience
}

// holdsEarlier reports that the post holds an older report which a try must follow, and has yet to offer it.
func (l *line) holdsEarlier(a *arrival) bool {
	return slices.ContainsFunc([]try.ID{a.After, a.byAuthor.Behind.ID, a.byOther.Behind.ID}, func(id try.ID) bool {
		before := l.byID[id]
		return before != nil && before != a && !before.offered && before.Stamp.Compare(a.Stamp) <= 0
	})
}

// isClear reports that some holder has no report to bring before a try, or that it can wait no longer.
func (l *line) isClear(now time.Duration, a *arrival) bool {
	for _, w := range []word{a.byAuthor, a.byOther} {
		if now < w.until && l.hasHadTurn(w.Behind) {
			a.wasClear = true
		}
	}
	return a.wasClear || l.isOverdue(now, a)
}

// judgeOrder is for a try that is clear. It passes the report before it, if that is not coming.
func (g *Gate) judgeOrder(now time.Duration, l *line, a *arrival) (passes, waits bool) {
	authorBrings := now < a.byAuthor.until && !l.hasHadTurn(a.byAuthor.Behind)
	if !l.hasOffered(a.After) {
		s := g.find(now, a.Author.Publisher(a.Urgent, a.After))
		if passes = !s.Found; s.Busy && !l.isOverdue(now, a) {
			return false, true
		}
		// An author that has seen it published has none to bring, so the post would only wait for its own lost history.
		if passes && now < a.byAuthor.until && !authorBrings && (s.Hidden || !g.config.Stream.HasRead(0)) {
			return true, false
		}
	}
	if passes = passes || authorBrings || !a.wasClear; a.Urgent {
		return passes, passes && !l.isOverdue(now, a)
	}
	return passes, authorBrings || passes && now < a.since+patience
}

// judgeRepeat never guesses that a report is new. If an earlier try could be in a part of the log that the post has not read, readers are told.
func (g *Gate) judgeRepeat(now time.Duration, a *arrival, hidden bool) (mayRepeat, waits bool) {
	stream, wait := g.config.Stream, patience
	if !hidden && stream.HasRead(stream.SharedPackets(a.Heard)) {
		if a.First || stream.HasRead(0) {
			return a.MayUndo, false
		}
		if a.Urgent {
			wait = keyPatience
		}
	}
	if stream.FillsGap() && a.Urgent {
		wait = keyPatience
	} else if stream.FillsGap() && a.Bare && a.Lane() == try.Values {
		return true, true // a forgotten retry would replace its subject's later values for as long as the gap lasts
	}
	if !stream.Mending() {
		if !stream.ReadsFail() { // or the post's own disk may yet give it, though no other node can
			return true, false
		} else if a.Urgent {
			wait = keyPatience
		}
	}
	return true, now < a.since+wait
}

// isWithinRation has a long report wait until the ration covers all of it, which leaves enough for a short one at any time.
func (g *Gate) isWithinRation(now time.Duration, of *author, a *arrival) bool {
	if now >= of.ration.CoversAt(dearest) {
		of.freeAt = now
	}
	if now >= of.ration.CoversAt(g.price(now, of, a)) {
		return true
	}
	if a.IsShort() {
		of.heldAt = now
	}
	return false
}

// price is what an urgent report takes from the ration. An SOS cannot pass short ones, so a backlog of those costs less while nobody else waits.
func (g *Gate) price(now time.Duration, of *author, a *arrival) int {
	if _, since := g.config.Stream.Waiting(); a.IsShort() && now >= of.freeAt+rationPatience && since > now-reviewGap {
		return (len(a.Body) + extraPrice) / backlogDiscount
	}
	return len(a.Body) + extraPrice
}
