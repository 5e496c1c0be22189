package uplink

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
)

const (
	// A neighbour is given no more of a lane than it needs to keep the link busy, within these bounds.
	leastBacklog, mostBacklog = 8, 256
	// crowded is the backlog of all lanes at which each may have only one piece there. Routine pieces stop at twice
	// that, and urgent ones at three times. A neighbour that sends more is not keeping to the rules.
	crowded = 1024
	// releaseGap lets releases share a message.
	releaseGap = 15 * time.Millisecond
	// queuedSize is the bytes in which a release says how many pieces wait.
	queuedSize = 2
	// Pieces that wait look again after busyPoll for room on a link, and after idlePoll for a way uphill.
	busyPoll, idlePoll = 5 * time.Millisecond, 100 * time.Millisecond
)

// relay passes pieces only to neighbours that are nearer the post, so none wanders. Lanes take turns, and each piece goes
// where its lane's backlog is shortest for the link's rate. A relay keeps a piece until the next has passed it on.
type relay struct {
	*Config
	links   [control.MaxPorts]*link
	queues  map[lane][]parcel // none is empty
	turns   []lane            // the keys of queues, the next first
	queued  int               // pieces in queues
	rations rations
	// asked has the link that each lane's last question took. The next avoids it, since that neighbour may be dropping them.
	asked map[lane]*link
	keys  uint64 // of messages so far

	due, releaseAt time.Duration
}

type link struct {
	serial  uint32
	lent    map[uint32]*piece // sent, and not yet released
	backlog map[lane]int      // of lent
	queued  int               // pieces that waited at the neighbour, by its last release

	recent   []uint32 // serials heard, each at its remainder, since a message may come twice
	holding  int      // pieces heard and not yet released
	releases []byte   // to be sent
}

// receipt says where a piece came from. It is zero if nobody waits for its release.
type receipt struct {
	link   *link
	serial uint32
}

type parcel struct {
	*piece
	from      receipt
	overtaken int
}

// way is an uphill link, as it is just now.
type way struct {
	port         control.Port
	rate         float64
	window, room int
	urgency      control.Urgency
}

func (r *relay) joined(now time.Duration, port control.Port) {
	if r.links[port] = new(link); len(r.turns) > 0 {
		r.due = now
	}
}

func (r *relay) left(now time.Duration, port control.Port) {
	lent := r.links[port].lent
	maps.DeleteFunc(r.asked, func(_ lane, l *link) bool { return l == r.links[port] })
	r.links[port] = nil
	for _, serial := range slices.Sorted(maps.Keys(lent)) {
		r.enqueue(now, parcel{piece: lent[serial]})
	}
}

func (r *relay) tell(port control.Port, message []byte, urgency control.Urgency) {
	if r.links[port] != nil {
		r.keys++
		r.Outbox.Tell(port, r.keys, message, urgency)
	}
}

// admit takes the serial off a piece. If it is new, a release is due.
func (r *relay) admit(port control.Port, body []byte) (from receipt, raw []byte, isNew bool) {
	l := r.links[port]
	if len(body) < serialSize || l.holding >= 3*crowded {
		return from, nil, false
	}
	if l.recent == nil {
		l.recent = make([]uint32, mostBacklog)
	}
	serial := binary.BigEndian.Uint32(body)
	if l.recent[serial%mostBacklog] == serial {
		return from, nil, false
	}
	l.recent[serial%mostBacklog] = serial
	l.holding++
	return receipt{l, serial}, body[serialSize:], true
}

func (r *relay) release(now time.Duration, from receipt) {
	if l := from.link; l != nil {
		l.holding--
		l.releases, r.releaseAt = binary.BigEndian.AppendUint32(l.releases, from.serial), min(r.releaseAt, now+releaseGap)
	}
}

func (r *relay) sendReleases(now time.Duration) {
	if now < r.releaseAt {
		return
	}
	r.releaseAt = control.Never
	for port, l := range r.links {
		if l == nil {
			continue
		}
		for serials := range slices.Chunk(l.releases, (control.MaxRider-1-queuedSize)/serialSize*serialSize) {
			r.tell(control.Port(port), append(binary.BigEndian.AppendUint16([]byte{kindRelease}, uint16(min(r.queued, math.MaxUint16))), serials...), control.Soon)
		}
		l.releases = l.releases[:0]
	}
}

func (r *relay) released(now time.Duration, port control.Port, body []byte) {
	if len(body) < queuedSize {
		return
	}
	l, serials := r.links[port], body[queuedSize:]
	l.queued = int(binary.BigEndian.Uint16(body))
	for ; len(serials) >= serialSize; serials = serials[serialSize:] {
		serial := binary.BigEndian.Uint32(serials)
		if p := l.lent[serial]; p != nil {
			delete(l.lent, serial)
			of := p.name().Lane
			if l.backlog[of]--; l.backlog[of] == 0 {
				delete(l.backlog, of)
			}
		}
	}
	if len(r.turns) > 0 {
		r.due = now
	}
}

// enqueue puts a piece before those of its lane's later reports, which the post cannot use without it. In order of arrival, it would
// lose half its share wherever two ways meet. No more than a sender's window overtakes a piece, so replays cannot hold it for good.
func (r *relay) enqueue(now time.Duration, p parcel) {
	if r.queues == nil {
		r.queues, r.asked = map[lane][]parcel{}, map[lane]*link{}
	}
	of := p.name().Lane
	if r.queues[of] == nil {
		r.turns = append(r.turns, of)
	}
	r.queued++
	queue := r.queues[of]
	at := len(queue)
	for ; at > 0 && queue[at-1].Turn > p.Turn && queue[at-1].overtaken < windowPieces; at-- {
		queue[at-1].overtaken++
	}
	r.queues[of], r.due = slices.Insert(queue, at, p), now
}

// rounds offers each lane's first piece to take, until it takes no more. A lane that is served goes to the back.
func (r *relay) rounds(now time.Duration, take func(*piece) bool) {
	next := r.turns
	r.turns = nil
	for ; len(next) > 0; next = next[1:] {
		of := next[0]
		queue := r.queues[of]
		if !take(queue[0].piece) {
			r.turns = append(r.turns, of)
			continue
		}
		r.queued--
		r.release(now, queue[0].from)
		if queue[0] = (parcel{}); len(queue) == 1 {
			delete(r.queues, of)
		} else {
			r.queues[of], next = queue[1:], append(next, of)
		}
	}
}

// drain is forward at the post.
func (r *relay) drain(now time.Duration, take func(*piece)) {
	r.rounds(now, func(p *piece) bool { take(p); return true })
	r.due = control.Never
}

func (r *relay) ways() (ways []way) {
	for i, l := range r.links {
		if port := control.Port(i); l != nil && r.Uphill(port) > 0 {
			w, measured := way{port: port, rate: r.Uphill(port), urgency: control.Spare}, r.Outbox.Link(port)
			if measured.Prefix >= r.Stream.Missing(0) { // the stream has little need of this way
				w.urgency = control.Hurried
			}
			w.window = min(leastBacklog+int(w.rate*measured.RoundTrip.Seconds()), mostBacklog)
			w.room = w.window - r.Outbox.Waiting(port)
			ways = append(ways, w)
		}
	}
	return ways
}

func (r *relay) hasWay() bool { return len(r.ways()) > 0 }

func (r *relay) forward(now time.Duration) {
	ways := r.ways()
	r.rounds(now, func(p *piece) bool { return r.pass(now, p, ways) })
	switch {
	case len(r.turns) == 0 || r.links == [control.MaxPorts]*link{}:
		r.due = control.Never
	case len(ways) == 0:
		r.due = now + idlePoll
	default:
		r.due = now + busyPoll
	}
}

// pass sends a piece by the best way that has room for it, if any has.
func (r *relay) pass(now time.Duration, p *piece, ways []way) bool {
	of := p.name().Lane
	ahead := of.Urgent && r.rations[of.Sender].coversAt(0) <= now
	var best *way
	var least float64
	for i := range ways {
		w, l := &ways[i], r.links[ways[i].port]
		wait := float64(1+l.backlog[of]+w.window-w.room) / w.rate
		if p.Asks && r.asked[of] == l {
			wait += urgentPatience.Seconds()
		}
		if (ahead || w.room > 0) && l.hasRoom(of, 2*w.window, ahead) && (ahead || !r.isPushedBack(l, of)) && (best == nil || wait < least) {
			best, least = w, wait
		}
	}
	if best == nil {
		return false
	}
	if p.Asks {
		r.asked[of] = r.links[best.port]
	}
	urgency := best.urgency
	if best.room--; ahead {
		urgency = control.Now
		r.rations.spend(now, of.Sender, len(p.raw))
	}
	r.tell(best.port, append(binary.BigEndian.AppendUint32([]byte{kindPiece}, r.links[best.port].lend(p)), p.raw...), urgency)
	return true
}

// isPushedBack keeps a fast link from pouring pieces into a neighbour that has more waiting than this node.
// A lane may always have one piece there, whose release brings news. A sender's own backlog is in its outbox, and is not counted.
func (r *relay) isPushedBack(l *link, of lane) bool {
	return l.queued > r.queued && l.backlog[of] > 0 && of.Sender != r.Identity.ID
}

func (l *link) hasRoom(of lane, most int, ahead bool) bool {
	if ahead {
		return len(l.lent) < 3*crowded
	}
	return len(l.lent) < crowded && l.backlog[of] < most || len(l.lent) < 2*crowded && l.backlog[of] == 0
}

func (l *link) lend(p *piece) (serial uint32) {
	if l.lent == nil {
		l.lent, l.backlog = map[uint32]*piece{}, map[lane]int{}
	}
	l.serial++
	l.lent[l.serial] = p
	l.backlog[p.name().Lane]++
	return l.serial
}
