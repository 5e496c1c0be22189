package mqtt

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
)

// tidyPatience is how long the word that it has subscribed waits for a try, or for the broker's backlog.
const tidyPatience = time.Second

// ownTopic matches the sentry's trials, and the notes that earlier releases left at a broker.
var ownTopic = regexp.MustCompile(`^\$?tidecast/[0-9a-f]{32}/`)

// reader puts a session's readings into the outbox. It touches no network and no clock: its driver
// gives it each packet that comes, and then sends what flush returns. One goroutine does both.
type reader struct {
	*bridge.Outbox
	Options
	session
	group  string // of its files
	byName map[string]*queue
	// isWhole is false while a write that has failed may have left a bookmark standing.
	isWhole atomic.Bool
	unsavedFlag
	retained retainedMemory
	clock    postsClock
	// sightings are each queue's, under the outbox's lock.
	sightings map[string]map[uint16]sighting
	// endsTooLong has the topics whose last message was an update that is too long for the state, and lastAccepted is the number of the last update. The outbox's lock guards both.
	endsTooLong  map[string]bool
	lastAccepted uint64
	// brokerCounts says that another client has been allowed trial messages, and given rising packet ids.
	brokerCounts bool
	firstID      uint16 // of those
	// lastReader is who has had the session since the last connection.
	lastReader lastReader
	// mostOwed is what a broker on this machine is left to keep for a queue.
	mostOwed backlog
	// unanswered counts the connections in a row that have ended on a request to unsubscribe.
	unanswered int
	sitting
}

// sitting is what a reader knows of its present connections.
type sitting struct {
	queues []*queue // the urgent one first
	wanted []place
	now    time.Time

	resume func() (struct{}, bool)
	stop   func()
	await  func(holds func() bool) (isConnected bool)
	try    *try
	strays map[stray]bool
	// subscribedAt is when the topics were in force, and isTidy says that no try is due.
	subscribedAt    time.Time
	isTidy, hasSaid bool
	// isStopping leaves new deliveries with the broker.
	isStopping bool
}

// begin settles which Queues there are, each of which is then prepared and connected. stop ends the sitting.
func (r *reader) begin() error {
	r.sitting = sitting{strays: map[stray]bool{}, wanted: r.places(r.Options)}
	if err := r.aimAt(r.wanted); err != nil {
		return err
	}
	r.learn(plan{r.all(), r.Plan.Routes, r.Plan.Filters}.meanings(0)...) // which a lost folder, or an unsaved run, may have used
	r.Lock()
	defer r.Unlock()
	for name, q := range r.byName {
		if !slices.Contains(r.Queues, name) {
			q.forgetAll()
			delete(r.byName, name)
			delete(r.sightings, name)
		}
	}
	r.resume, r.stop = iter.Pull(r.arrange)
	return nil
}

func (r *reader) isWanted(queue string) bool { return filtersIn(r.wanted, queue) != nil }

// prepare comes before each attempt to connect, since even one that gets no answer may have been sent readings.
func (r *reader) prepare(name string) *queue {
	q := cmp.Or(r.byName[name], newQueue(name, r.Outbox, nil))
	r.byName[name] = q
	r.Lock()
	q.prepare(r.lastReader == anotherFolder)
	q.sightings = r.sightingsOf(name)
	q.known.Reuses = q.known.Reuses && (!r.brokerCounts || len(q.earlier) > 0) // a long gap looks the same
	q.known.IsWhole, q.known.Counts = q.known.IsWhole && r.lastReader == thisFolder, q.known.Counts || r.brokerCounts && !q.known.Reuses
	q.isTriedToCount, q.followsOwn = r.brokerCounts, q.known.IsWhole
	r.Unlock()
	r.saveQueues(q)
	return q
}

func (r *reader) connected(q *queue, link *requester, isLocal bool) error {
	if r.LacksIDs == link.hasSubscriptionIDs() {
		r.LacksIDs = !r.LacksIDs
		return errors.New("its subscription identifiers are not as they were")
	}
	r.Lock()
	defer r.Unlock()
	r.MayHaveStrays = r.MayHaveStrays || link.SessionPresent && !slices.Contains(r.Used, q.name)
	if q.connected(link, isLocal); !link.SessionPresent && r.brokerCounts && r.firstID == 1 {
		q.known.PacketID = packetIDs // so that a gap before its first reading shows too
	}
	q.isLost = !link.SessionPresent && slices.Contains(r.Used, q.name)
	q.hasNewFilters = !link.SessionPresent || filtersIn(r.Ungranted, q.name) != nil
	if q.name == r.Name+urgentSuffix {
		r.queues = slices.Insert(r.queues, 0, q)
	} else {
		r.queues = append(r.queues, q)
	}
	return nil
}

// abandon is for a queue that the topics no longer need, and that the broker will not open.
func (r *reader) abandon(name string) {
	if slices.Contains(r.Used, name) {
		r.Notice(fmt.Sprintf("cannot read session %s, which the broker refuses: if you need what waits there, start the bridge once with its earlier flags", name))
	}
	r.Plan = r.Plan.without(func(f place) bool { return f.Queue == name }).with(r.wanted)
	r.forgetQueue(name)
}

func (r *reader) forgetQueue(name string) {
	isOther := func(other string) bool { return other != name }
	r.Queues, r.Used = keeping(r.Queues, isOther), keeping(r.Used, isOther)
	_ = r.save() // or else the next start finds the same
	r.Lock()
	defer r.Unlock()
	r.byName[name].forgetAll()
}

func (r *reader) receive(q *queue, packet any) error {
	if a, ok := packet.(*arrival); ok {
		return r.take(q, a)
	}
	r.Lock()
	defer r.Unlock()
	switch packet := packet.(type) {
	case *packets.Pingresp:
		q.pingAnswered()
	case *packets.Pubrel:
		q.released(packet.PacketID)
	case *packets.Unsuback:
		delete(q.asked, packet.PacketID)
	case *packets.Suback:
		filter, isOfPlan := q.asked[packet.PacketID]
		if delete(q.asked, packet.PacketID); len(packet.Reasons) != 1 {
			return errMalformed
		} else if code := packet.Reasons[0]; code > packets.SubackGrantedQoS2 && isOfPlan {
			return r.refused(place{q.name, filter}, code)
		}
	case *packets.Disconnect:
		return errors.New(packet.Reason())
	}
	return nil
}

// judge says whether this copy is the one to publish. Where that cannot be known it says yes, since no could lose a reading.
func (r *reader) judge(q *queue, a *arrival) (counts, isKnown bool) {
	if ownTopic.MatchString(a.topic) {
		return false, true
	} else if r.LacksIDs {
		return cmp.Or(queueOf(r.Plan.Routes, a.topic), q.name) == q.name, true
	}
	isKnown = true
	for _, id := range a.ids {
		m, ok := r.meaningOf(q.name, id, a.topic)
		if !ok || !slices.Contains(r.Plan.Filters, m.place) {
			r.noteStray(q, a.topic, m.Filter)
		}
		if q.isIdle && !q.current[id] && matchesAny(r.Plan.Topics, a.topic) {
			continue // the plan's own filter has a copy too
		} else if ok && m.counts(a.topic) {
			return true, !m.isShared() // the filter that replaces that may have a copy too
		}
		isKnown = isKnown && ok
	}
	return len(a.ids) == 0 || !isKnown, isKnown
}

func (r *reader) take(q *queue, a *arrival) error {
	if r.try != nil {
		r.try.note(a.topic)
	}
	counts, isKnown := r.judge(q, a)
	var m *bridge.Message
	if a.payload == nil {
		if err := r.setAside(a, counts); err != nil {
			return err
		}
	} else if counts {
		m = messageOf(a)
		m.Urgent = matchesAny(r.UrgentTopics, a.topic) || q.name == r.Name+urgentSuffix && !matchesAny(r.Topics, a.topic)
	}
	if a.qos == 0 {
		r.takeUnkept(q, a, m)
	} else if !r.isStopping || a.again {
		r.takeKept(q, a, m, isKnown)
	}
	if a.isFile { // which ends a spool
		r.saveRetained()
	}
	return nil
}

func messageOf(a *arrival) *bridge.Message {
	if a.isFile {
		return &bridge.Message{Subject: a.topic, Body: rawEnvelope(a.topic, a.payload), File: fileName(a)}
	}
	return &bridge.Message{Subject: a.topic, Body: envelope(a.topic, a.payload)}
}

func (r *reader) takeKept(q *queue, a *arrival, m *bridge.Message, isKnown bool) {
	r.Lock()
	defer r.Unlock()
	d, isCertain := q.recall(a, m != nil)
	a.skips = r.skipsAfter(q, a)
	jumped, isDoubted := q.advance(a, !a.again || d == nil && m != nil)
	if r.tellOf(jumped); q.endOfDoubt != "" && string(a.payload) == q.endOfDoubt {
		q.endDoubt()
	}
	// A topic that is no longer wanted may have moved to another bridge, which has had its own copy.
	mayRepeat := d != nil || isDoubted || a.again && q.known.Reuses || !q.known.IsWhole || !isKnown || !matchesAny(r.Topics, a.topic) && !matchesAny(r.UrgentTopics, a.topic)
	if !isKnown {
		q.stray = a
	} else if m != nil {
		mayRepeat, q.stray = mayRepeat || q.stray != nil && q.stray.hash == a.hash, nil
	}
	if d == nil {
		d = &delivery{id: a.packetID, qos: a.qos, message: m}
	}
	d.size, q.owedBytes = a.size, q.owedBytes+a.size
	// A copy that this folder has not asked for may be another's, which must find it at the broker until the mesh has it.
	if d.early, q.owed = q.isLocal && isKnown, append(q.owed, d); isCertain || m == nil {
		return
	} else if d.message == m {
		m.Delivery = bridge.Delivery{Session: q.name, PacketID: a.packetID, Hash: a.hash, QoS: a.qos, Retained: a.retained, Early: d.early}
	}
	d.latest, q.mustSave = m, true
	if first, isSeen := q.sight(a, isDoubted); isSeen && d.message == m {
		r.outdate(m, first)
	}
	mayRepeat = r.judgeRetained(q, a, m) || mayRepeat
	if r.AddLocked(m); mayRepeat {
		r.MarkRepeats(m)
	}
}

func (r *reader) takeUnkept(q *queue, a *arrival, m *bridge.Message) {
	if m == nil {
		return
	}
	r.Say("%.100q is sent at QoS 0, which the broker does not keep while this bridge is away; send it at QoS 1", m.Subject)
	if m.MayRepeat = r.judgeRetained(q, a, m); !m.IsOutdated && !r.FollowsUnstamped(m.Subject) {
		r.stamp(m, cmp.Or(q.pausedAt, time.Now()))
	}
	r.Add(m)
}

// flush saves what has come, and only then answers it. With a disk that fails, a reading is confirmed once the mesh has accepted it.
func (r *reader) flush(now time.Time, mustPing bool) map[*queue][]io.WriterTo {
	if r.now = now; !r.isStopping {
		r.resume()
	}
	r.announce()
	r.sendTrials()
	if r.isTidy {
		r.endQueues()
	}
	ready := map[*queue][2]int{}
	r.Lock()
	for _, q := range r.queues {
		ready[q] = [2]int{q.ready(true, r.mostOwed), q.ready(false, r.mostOwed)}
		q.known.Early = q.known.Early || ready[q][0] > ready[q][1] // which is saved before they are confirmed
		q.mustSave = q.mustSave || ready[q][0] > 0
	}
	r.Unlock()
	isSaved := r.saveQueues(r.queues...)

	r.Lock()
	defer r.Unlock()
	out := map[*queue][]io.WriterTo{}
	for _, q := range r.queues {
		count := ready[q][0]
		if !isSaved {
			count = ready[q][1]
		}
		out[q] = q.answer(count, mustPing)
	}
	r.queues = keeping(r.queues, func(q *queue) bool { return !q.ends })
	return out
}

func (r *reader) announce() {
	isBusy := !r.isTidy || slices.ContainsFunc(r.queues, func(q *queue) bool { return !q.isIdle })
	if r.hasSaid || r.subscribedAt.IsZero() || isBusy && r.now.Sub(r.subscribedAt) < tidyPatience {
		return
	}
	switch r.hasSaid = true; {
	case r.EndsSession:
	case slices.ContainsFunc(r.queues, func(q *queue) bool { return q.isLost }):
		r.Notice(fmt.Sprintf("subscribed in a new session, %s: the broker has dropped the earlier one, with any readings that waited in it; for mosquitto, set persistence true", r.Name))
	case slices.ContainsFunc(r.queues, func(q *queue) bool { return q.SessionPresent }):
		r.Notice("subscribed, and resumed session " + r.Name)
	default:
		r.Notice(fmt.Sprintf("subscribed in a new session, %s: the broker has kept no earlier messages for it", r.Name))
	}
	r.Used, r.GaveNoSubjects = r.Queues, false
	_ = r.save() // it costs only a warning
}

// isSettled reports that the broker has shown that it has read every confirmation that can yet be given.
func (r *reader) isSettled() bool {
	r.Lock()
	defer r.Unlock()
	return !slices.ContainsFunc(r.queues, func(q *queue) bool { return len(q.confirming)+len(q.earlier)+q.ready(true, r.mostOwed) > 0 })
}
