package check

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// Reports has the figures of the crews' reports. Times count from when a crew sent one.
type Reports struct {
	Queued    int `json:"queued"`
	Published int `json:"published"`
	// P99S is until the first reader had it.
	P99S float64 `json:"p99_s"`
	// UrgentS is until 99% of the other nodes had given it to a reader, for the slowest urgent one.
	UrgentS float64 `json:"urgent_s"`
}

// report is a crew's. It stands in the stream as an update whose acceptance is its first delivery.
type report struct {
	update
	sent                  record.Report
	queued                time.Duration // or never
	told                  time.Duration // when its node said that it is accepted, or 0
	replaced, refused     bool          // by its node's word
	destroyed, calledLost bool
	retries               []record.Report
	// hidings has its steps ReportHidden and ReportUncovered.
	hidings []record.Report
	// next is the next that its sender has sent on its subject, and has not refused.
	next *report
}

// isLost is true if a fault destroyed its sender's copy, and the sender said so.
func (r *report) isLost() bool { return r.destroyed && r.calledLost }

// firstReportID keeps reports' IDs apart from those of the publisher's updates.
const firstReportID = 1_000_000_000_001

// readReports comes before the deliveries are identified.
func (j *judge) readReports() {
	type key struct {
		node int
		id   uint64
	}
	s, byKey, byHash := &j.stream, map[key]*report{}, map[uint64][]*report{}
	for _, row := range j.run.Reports {
		if row.Step == record.ReportSent {
			u := record.Update{ID: firstReportID + uint64(len(s.reports)), Offered: row.At, Bytes: row.Bytes, Hash: row.Hash, Urgent: row.Urgent}
			r := &report{update: update{Update: u, index: s.count(), delivered: never, third: never, isReport: true}, sent: row, queued: never}
			s.reports, byKey[key{row.Node, row.ID}] = append(s.reports, r), r
			byHash[row.Hash] = append(byHash[row.Hash], r)
		}
	}
	for _, row := range j.run.Reports {
		switch r := byKey[key{row.Node, row.ID}]; {
		case row.Step == record.ReportSynced:
			for _, r := range byHash[row.Hash] {
				r.noteSync(row.Node, row.At)
			}
		case row.Step == record.ReportHidden || row.Step == record.ReportUncovered:
			for _, r := range byHash[row.Hash] {
				r.hidings = append(r.hidings, row)
			}
		case r == nil:
			j.problem("reports.csv has an answer to report %d of node %d, which was never sent", row.ID, row.Node)
		case row.Step == record.ReportQueued:
			r.queued = row.At
		case row.Step == record.ReportRetried:
			r.retries = append(r.retries, row)
		case row.Step == record.ReportRefused:
			r.refused = true
		case row.Step == record.ReportReplaced:
			r.replaced = true
		case row.Step == record.ReportDestroyed:
			r.destroyed = true
		case row.Step == record.ReportLost:
			r.calledLost = true
		case row.Step == record.ReportAccepted:
			r.told = row.At
			s.sight(row.Term, row.At)
			s.claims[row.Seq] = append(s.claims[row.Seq], claim{term: row.Term, at: row.At, update: &r.update})
		}
	}
	next := map[string]*report{}
	for _, r := range slices.Backward(s.reports) {
		if r.next = next[r.sent.Subject]; r.sent.Subject != "" && !r.refused {
			next[r.sent.Subject] = r
		}
	}
	j.wrongClock = sync.OnceValue(j.hasWrongClock)
}

// count is how many indexes updates, reports and pieces of files have between them.
func (s *stream) count() int { return len(s.updates) + len(s.reports) + len(s.pieces) }

// all lists them by index.
func (s *stream) all() []*update {
	all := slices.Clone(s.updates)
	for _, r := range s.reports {
		all = append(all, &r.update)
	}
	for _, p := range s.pieces {
		all = append(all, &p.update)
	}
	return all
}

// reports: a queued report whose tablet stays connected is accepted, once, and in its sender's order.
func (j *judge) reports() (found breaches) {
	for _, r := range j.stream.reports {
		if r.refused && r.delivered != never {
			found.add("%v refused its report %d, and it was delivered at %v", oneNode(r.sent.Node), r.sent.ID, r.delivered)
		} else {
			j.checkFateOfTry(r, &found)
		}
	}
	for _, l := range j.lines {
		j.checkTries(l, &found)
	}
	return found
}

// isMissing is true of a report that the stream should have, and lacks.
func (j *judge) isMissing(r *report) bool {
	return j.isOwedByAKeeper(r) && !r.isLost() && j.readers[j.witnessOf(r)].line.seqOf[r.index] == 0 && (r.delivered == never || j.copyIsInReach(r))
}

// copyIsInReach reports that a disk in reach of its witness must have a report that has been accepted.
func (j *judge) copyIsInReach(r *report) bool {
	present := j.presentAt[j.witnessOf(r)]
	if present != nil && present[r.index] || j.mesh.postDamaged > j.end {
		return true
	}
	return j.mesh.holesFrom > j.end && j.mesh.at(j.end+time.Second).whole()
}

// owedReports lists the accepted reports of which an island with a working post has a copy, even if their senders are elsewhere.
func (i *island) owedReports() (owed []*update) {
	for _, r := range i.stream.reports {
		if r.ack != nil && i.accepting && i.present != nil && i.present[r.index] && !i.stolenBy(r.ack.At) {
			owed = append(owed, &r.update)
		}
	}
	return owed
}

// dateReports takes for each report's acknowledgement the first time that its sender or a reader was told its number.
func (j *judge) dateReports() {
	for _, seq := range slices.Sorted(maps.Keys(j.stream.claims)) {
		for _, c := range j.stream.claims[seq] {
			if u := c.update; u != nil && u.ID >= firstReportID && (u.ack == nil || c.at < u.ack.At) {
				u.ack = &record.Answer{Post: j.tenures.postAt(c.at), At: c.at, Term: c.term, Seq: seq}
			}
		}
	}
}

// checkReportCopies is `durable` for reports, which count as acknowledged once their sender or any reader is told.
// Only with one post is it known whose disk must be among the three.
func (j *judge) checkReportCopies(found *breaches) {
	for _, r := range j.stream.reports {
		at := min(cmp.Or(r.told, never), r.delivered)
		byPost := func(c diskCopy) bool { return c.node == 0 && c.first <= at }
		switch {
		case at == never || !j.run.Boxes[0].SeesDisks:
		case at < r.third:
			found.add("%v's report %d was accepted at %v, before three disks had synced it", oneNode(r.sent.Node), r.sent.ID, at)
		case !slices.ContainsFunc(r.copies, byPost) && len(j.scenario.Posts()) == 1 && !j.stolenBy(at):
			found.add("%v's report %d was accepted at %v, before the post's disk had synced it", oneNode(r.sent.Node), r.sent.ID, at)
		}
	}
}

type crewLane struct {
	node    int
	urgent  bool
	subject string
}

func (r *report) lane(subject string) crewLane { return crewLane{r.sent.Node, r.Urgent, subject} }

// thiefMayHave reports that a post had been stolen when a report was accepted. The site withholds what that post accepts.
func (j *judge) thiefMayHave(r *report) bool { return r.told > 0 && j.stolenBy(r.told) }

// forgotBy is true if a report's node may by then have started again without its file.
func (j *judge) forgotBy(r *report, at time.Duration) bool {
	return (r.Offered < j.mesh.disks[r.sent.Node].wiped || r.isLost()) && j.stoppedIn(r, r.Offered, at)
}

func (j *judge) stoppedIn(r *report, from, to time.Duration) bool {
	return slices.ContainsFunc(j.stopsOf(r.sent.Node), func(at time.Duration) bool { return from <= at && at <= to })
}

// stopsOf counts the restart at which a tablet that is promoted reads its new key.
func (j *judge) stopsOf(node int) []time.Duration {
	stops := slices.Clip(j.mesh.disks[node].stops)
	for _, e := range j.scenario.Events {
		if e.Spare != nil && *e.Spare == node && !slices.Contains(j.scenario.Spares, node) {
			stops = append(stops, e.At)
		}
	}
	return stops
}

// isOwed is true of a report that its sender must see published.
func (j *judge) isOwed(r *report) bool { return j.witnessOf(r) == r.sent.Node && j.isOwedByAKeeper(r) }

// isOwedByAKeeper is true of a queued report that its own disk or a neighbour must keep, if at the end that keeper is connected to a post that may accept.
// A run does not end while such a node has a report waiting, until the time for `eventual` has passed.
func (j *judge) isOwedByAKeeper(r *report) bool {
	end, node := j.end+time.Second, r.sent.Node
	kept := r.queued != never && (j.mesh.disks[node].wiped < r.queued && j.mesh.at(end).connected[node] || j.neighbourKeeps(r))
	return kept && j.mesh.whyNotAccepting(end) == "" && !j.diedWithItsDisk(r)
}

// witnessOf is the node whose stream must have a report that is owed: its sender, or the post if that is gone.
func (j *judge) witnessOf(r *report) int {
	if end := j.mesh.at(j.end + time.Second); !end.connected[r.sent.Node] {
		return end.post
	}
	return r.sent.Node
}

// copyTime is how long an urgent report may take to be saved by a neighbour.
const copyTime = 5 * time.Second

// neighbourKeeps is true of an urgent report, or a short one, whose node had a link for long enough, if no other disk was harmed and all others are in reach at the end.
func (j *judge) neighbourKeeps(r *report) bool {
	node, by := r.sent.Node, r.queued+copyTime
	isKept := r.Urgent || r.Bytes <= longestCall && j.scenario.Disk.CapacityMB == 0
	if !isKept || j.isEndedByRevocation(r) || j.stoppedIn(r, r.Offered, by) || j.mesh.firstSpoiltBut(node) != never || !j.allOthersAreConnected(node, j.end+time.Second) {
		return false
	}
	return !slices.ContainsFunc(j.mesh.moments[j.mesh.second(r.queued):j.mesh.second(by)+1], func(m *moment) bool {
		return !slices.ContainsFunc(m.held, func(link flow.Edge) bool { return link.A == node || link.B == node })
	})
}

// keeperTime is how long a keeper may take to bring an urgent report, which can wait 30 s at the post for the one before it.
const keeperTime = 40 * time.Second

// isEndedByRevocation is true of a report that may still have been on its way when its sender was revoked, since keepers and relays then drop it.
func (j *judge) isEndedByRevocation(r *report) bool {
	revoked := never
	for _, f := range j.run.Faults {
		if f.Node == r.sent.Node && f.Kind == record.Revoked {
			revoked = min(revoked, f.At)
		}
	}
	if revoked == never || r.delivered < revoked && !j.stolenBy(r.delivered) {
		return false
	}
	for at, openSince := r.queued+copyTime, r.queued+copyTime; at < revoked; at += time.Second {
		if !j.allOthersAreConnected(r.sent.Node, at) || j.mesh.whyNotAccepting(at) != "" || j.stolenBy(at) {
			openSince = at + time.Second
		} else if at >= openSince+keeperTime {
			return false
		}
	}
	return true
}

func (j *judge) allOthersAreConnected(node int, at time.Duration) bool {
	for other, connected := range j.mesh.at(at).connected {
		if !connected && other != node {
			return false
		}
	}
	return true
}

// diedWithItsDisk is true if a report's disk is dead for good, its node has stopped since, and no other disk got it.
func (j *judge) diedWithItsDisk(r *report) bool {
	died := never
	for _, f := range j.run.Faults {
		if f.Node == r.sent.Node && f.Kind == record.Dead {
			died = min(died, f.At)
		} else if f.Node == r.sent.Node && f.Kind == record.Revived {
			died = never
		}
	}
	return len(r.copies) == 0 && slices.ContainsFunc(j.scenario.Events, func(e scenario.Event) bool {
		return e.Do == scenario.Restart && e.At >= max(died, r.queued) && slices.Contains(e.Nodes, r.sent.Node)
	})
}

func (j *judge) reportFigures() *Reports {
	figures, arrivals := new(Reports), map[*report][]time.Duration{}
	var delays []time.Duration
	for _, r := range j.stream.reports {
		if r.queued != never {
			figures.Queued++
		}
		if r.delivered == never {
			continue
		}
		if delays = append(delays, r.delivered-r.Offered); r.Urgent {
			arrivals[r] = nil
		}
	}
	ordered := make([]map[uint64]time.Duration, len(j.readers)) // when each node's reader of urgent updates got those bytes
	for node, orders := range j.urgent {
		ordered[node] = map[uint64]time.Duration{}
		for _, o := range orders {
			ordered[node][o.Hash] = o.At
		}
	}
	for node, c := range j.curves(func(node int) bool { return len(arrivals) > 0 && j.mesh.at(j.end).running[node] }) {
		for r := range arrivals {
			if node != r.sent.Node {
				arrivals[r] = append(arrivals[r], min(cmp.Or(ordered[node][r.Hash], never), c.reached(cmp.Or(c.line.seqOf[r.index], ^uint64(0)))))
			}
		}
	}
	for r, times := range arrivals {
		if slices.Sort(times); len(times) > 0 {
			figures.UrgentS = max(figures.UrgentS, min(up((times[(len(times)*99+99)/100-1]-r.Offered).Seconds()), Never))
		}
	}
	figures.Published = len(delays)
	figures.P99S, _ = p99AndMax(delays)
	return figures
}
