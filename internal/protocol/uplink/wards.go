package uplink

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
)

const (
	// sparePieces is how many more a node keeps than it has room for, so that no neighbour can use up the room for another's SOS.
	sparePieces = 1 << 13
	// sharePoll is how often a report that is past its ration looks for room on a link.
	sharePoll = 20 * time.Millisecond
	// wardKeys sets these messages' keys apart from the relay's.
	wardKeys = 1 << 63
)

// wards has neighbours keep each other's reports, so that those outlive their tablet.
type wards struct {
	*Config
	custody    *custody
	neighbours [control.MaxPorts]*neighbour
	keys       uint64
	// These are when a pass is due that shares the node's own reports, and one that saves its neighbours'.
	shareAt, saveAt time.Duration
	added           uint64 // custody's count at the last pass
	saving          *kept
}

type neighbour struct {
	id          site.ID
	linkedAt    time.Duration
	partial     map[ID]*assembly
	routine     ID // of partial
	reminded    map[reminder]bool
	short, long sharing
	copying     copying
}

// sharing paces the reports of one size that go to a neighbour.
type sharing struct {
	ration    ration
	fullUntil time.Duration
}

// keeping is a neighbour's word that it has saved a report, or else that it has no room for it.
type keeping struct {
	ID    ID
	Saved bool
}

func (w *wards) ownReports() []*kept { return w.custody.reportsOf(lane{w.Identity.ID, true}) }

func (w *wards) joined(now time.Duration, port control.Port, peer site.ID) {
	w.neighbours[port] = &neighbour{id: peer, linkedAt: now}
	for _, r := range w.ownReports() {
		r.shared[port], w.shareAt = false, now
	}
	for _, r := range w.custody.reportsOf(lane{w.Identity.ID, false}) {
		r.shared[port] = false
	}
}

func (w *wards) due() time.Duration {
	if w.added != w.custody.wardNews {
		return 0
	}
	return min(w.shareAt, w.saveAt)
}

func (w *wards) wake(now time.Duration) {
	if w.added != w.custody.wardNews {
		w.added, w.shareAt, w.saveAt = w.custody.wardNews, now, now
	}
	if w.shareAt <= now {
		w.shareAt = control.Never
		for port, n := range w.neighbours {
			if n != nil {
				w.share(now, control.Port(port))
			}
		}
	}
	if w.saveAt <= now {
		w.saveNext(now)
	}
}

// share sends a neighbour what it lacks: the newest short report, the other short ones, and then the long.
func (w *wards) share(now time.Duration, port control.Port) {
	var short, long []turn
	for t := range inTurn(w.ownReports()) {
		switch {
		case t.shared[port] || !t.saved || t.unread: // a restart forgets one that is not saved, so a keeper would bring it out of turn
		case t.isShort():
			short = append(short, t)
		default:
			long = append(long, t)
		}
	}
	older := max(len(short)-1, 0)
	w.give(now, port, slices.Concat(short[older:], short[:older]))
	w.give(now, port, long)
}

func (n *neighbour) sharingOf(r *kept) *sharing {
	if r.isShort() {
		return &n.short
	}
	return &n.long
}

// give has the last piece of each report ask, since a keeper cannot sign a question of its own.
func (w *wards) give(now time.Duration, port control.Port, reports []turn) {
	for _, t := range reports {
		s, urgency := w.neighbours[port].sharingOf(t.kept), control.Now
		if now < s.ration.coversAt(0) {
			urgency = control.Spare
		}
		if now < s.fullUntil || urgency == control.Spare && w.Outbox.Waiting(port) >= leastBacklog/2 {
			w.shareAt = min(w.shareAt, max(s.fullUntil, now+sharePoll))
			return
		}
		for i := range t.count {
			raw := w.custody.cut(t.kept, i, t.after, i == t.count-1).raw
			s.ration = s.ration.spend(now, len(raw))
			w.tell(port, kindWard, raw, urgency)
		}
		t.shared[port], t.mayRepeat = true, true
	}
}

func (w *wards) tell(port control.Port, kind byte, body []byte, urgency control.Urgency) {
	w.keys++
	w.Outbox.Tell(port, wardKeys|w.keys, append([]byte{kind}, body...), urgency)
}

func (w *wards) heardKeeping(now time.Duration, port control.Port, word keeping) {
	switch r := w.custody.findOwn(word.ID); {
	case r == nil:
	case !r.Urgent && word.Saved:
		r.shared[port], w.custody.due = true, now
	case !r.Urgent:
		w.neighbours[port].copying = copying{r.ID, r.count, now + longestPatience}
	case word.Saved:
		r.copied = true
	default:
		r.shared[port], w.neighbours[port].sharingOf(r).fullUntil, w.shareAt = false, now+longestPatience, now
	}
}

// tellKeeping does not wait for a heartbeat with the word on a routine report, since the next has one copy until that comes.
func (w *wards) tellKeeping(r *kept, saved bool) {
	urgency := control.Soon
	if r.Urgent {
		urgency = control.Idle
	}
	for port, n := range w.neighbours {
		if n != nil && n.id == r.lane.Sender {
			w.tell(control.Port(port), kindKeeping, encode(keeping{r.ID, saved}), urgency)
		}
	}
}

// heard takes a report into custody at once. It is delivered from memory if the disk fails.
func (w *wards) heard(now time.Duration, port control.Port, p *piece) {
	n := w.neighbours[port]
	if p.sender.ID != n.id || !p.Urgent && p.Purpose != ofKept || n.id == w.Identity.ID {
		return
	}
	if r := w.custody.find(p.name()); r != nil {
		if p.Asks && r.file != "" && r != w.saving {
			w.tellKeeping(r, true)
		}
		return
	}
	if !p.Urgent && p.Asks && !w.hasRoom(&kept{count: int(p.Count)}) {
		w.tellKeeping(ward([]*piece{p}), false)
		return
	}
	if n.partial == nil || len(n.partial) > urgentWindow {
		n.partial = map[ID]*assembly{}
	}
	if n.partial[p.ID] == nil {
		if !p.Urgent { // they come one at a time, and may be long
			delete(n.partial, n.routine)
			n.routine = p.ID
		}
		n.partial[p.ID] = new(newAssembly(p.Count))
	}
	a := n.partial[p.ID]
	if !a.add(p) {
		return
	}
	delete(n.partial, p.ID)
	if r := ward(a.pieces); w.hasRoom(r) {
		w.custody.add(r)
		if w.custody.due = now; r.Urgent {
			w.custody.await(r)
		}
	} else {
		w.tellKeeping(r, false)
	}
}

// hasRoom gives neighbours as much of the disk as the archive has, their long urgent reports half of that, and their routine ones a quarter.
func (w *wards) hasRoom(r *kept) bool {
	all, alike := r.count, r.count
	for _, q := range w.custody.queues {
		for _, other := range q.reports {
			if all += len(other.pieces); q.lane == r.lane && other.isShort() == r.isShort() {
				alike += len(other.pieces)
			}
		}
	}
	room := int(w.custody.archiveRoom() / vfs.BlockSize(w.FS))
	if !r.Urgent {
		return all <= room/4 && (w.Quota == 0 || int64(all)*vfs.BlockSize(w.FS) <= w.Quota/archiveShare)
	}
	return alike <= urgentWindow && all <= room+sparePieces || r.isShort() && all <= room || all <= room/2
}

// saveNext saves one report at a time, the most pressing first, until each has a file.
func (w *wards) saveNext(now time.Duration) {
	c := w.custody
	if w.saveAt = control.Never; w.saving != nil {
		return
	}
	var next *kept
	for _, q := range c.queues {
		for _, r := range q.reports {
			if r.pieces != nil && r.file == "" && (next == nil || r.Urgent && (!next.Urgent || r.isShort() && !next.isShort())) {
				next = r
			}
		}
	}
	if next == nil {
		return
	} else if c.unread != nil {
		w.saveAt = now + rereadGap
		return
	}
	disk := w.Disk
	if w.saving = next; next.Urgent {
		disk = cmp.Or(w.WardDisk, disk)
	}
	disk.Run(c.newFile(next), func(now time.Duration, err error) {
		if w.saving, w.saveAt = nil, now; err != nil {
			next.file, w.saveAt = "", now+rereadGap
		} else {
			w.tellKeeping(next, true)
		}
	})
}
