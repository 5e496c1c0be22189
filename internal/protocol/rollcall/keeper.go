package rollcall

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/uplink/carrier"
)

// keeper saves the sheets that others send: a post or a member to its neighbours, and those to a later post.
type keeper struct {
	shelf *shelf
	// sheets wait for the disk, each with what is to be done once it is synced.
	sheets []sheet
	saved  []func(now time.Duration)
	busy   bool
}

func (k *keeper) keep(s sheet, saved func(now time.Duration)) {
	if k.shelf.enter(s); len(k.sheets) < mostQueued {
		k.sheets, k.saved = append(k.sheets, s), append(k.saved, saved)
		k.save()
	}
}

func (k *keeper) save() {
	if k.busy || len(k.sheets) == 0 {
		return
	}
	sheets, saved := k.sheets, k.saved
	k.sheets, k.saved, k.busy = nil, nil, true
	k.shelf.put(sheets, func(now time.Duration, err error) {
		for i := 0; i < len(saved) && err == nil; i++ {
			saved[i](now)
		}
		k.busy = false
		k.save()
	})
}

// mostHanded is how many sheets a node has on their way to the post.
const mostHanded = 16

// handover gives the present post the sheets that it may lack: those of the orders in its call, and then the newest.
type handover struct {
	sent  []handed
	due   time.Duration
	stall carrier.Stall
}

type handed struct {
	*shelved
	version tag
	awaited proof
}

func (a *answerer) stirHandover(now time.Duration) {
	if a.key != nil && len(a.handover.sent) == 0 {
		a.handover.due = now
	}
}

func (a *answerer) postMayLack(s *shelved) bool {
	switch {
	case s.handedIn == a.call.Epoch:
		return false
	case s.Kind == ownWord:
		return s.giver == 0 && (!a.isHonest(s.Term) || a.call.wantsWords && s.Term != a.Stream.TermID())
	}
	return s.Term != a.Stream.TermID() && a.isHonest(s.Term)
}

// nextToHand puts those that the post has not taken behind the rest. Times take only the room that is left, since no list waits for them.
func (a *answerer) nextToHand() (next []*shelved) {
	consider := func(s *shelved) {
		if s.Kind != whenAcknowledged && (len(next) < mostHanded || s.triedAt < next[mostHanded-1].triedAt) && a.postMayLack(s) && !slices.Contains(next, s) {
			next = append(next[:min(len(next), mostHanded-1)], s)
			slices.SortStableFunc(next, func(x, y *shelved) int { return cmp.Compare(x.triedAt, y.triedAt) })
		}
	}
	for _, q := range slices.Backward(a.call.questions) {
		for _, s := range a.shelf.byOrder[q.name] {
			consider(s)
		}
	}
	for _, s := range slices.Backward(a.shelf.sheets) {
		consider(s)
	}
	for _, s := range a.shelf.sheets {
		if len(next) < mostHanded && s.Kind == whenAcknowledged && a.postMayLack(s) {
			next = append(next, s)
		}
	}
	return next
}

func (a *answerer) handOver(now time.Duration, via *relay) {
	h, next := &a.handover, a.nextToHand()
	h.sent, h.due = nil, now+firstPatience
	switch isStalled := a.isStalled(now, &h.stall, len(next) > 0); {
	case len(next) == 0 && a.shelf.counts[ownWord] == 0: // otherwise a revocation may yet call for a word
		h.due = control.Never
	case isStalled:
		next[0].triedAt, h.sent = now, []handed{{next[0], next[0].tag(), a.detour(now, receipt{sheet: next[0].raw})}}
	case len(next) > 0 && !via.hasWay():
		h.due = now + idlePoll
	default:
		for _, s := range next {
			s.triedAt, h.sent = now, append(h.sent, handed{s, s.tag(), a.dispatch(now, via, receipt{sheet: s.raw})})
		}
	}
}

func (h *handover) confirmed(now time.Duration, p proof, epoch uint64) {
	at := slices.IndexFunc(h.sent, func(s handed) bool { return s.awaited == p })
	if at < 0 {
		return
	}
	s := h.sent[at]
	h.stall = carrier.Stall{}
	if s.triedAt = 0; s.tag() == s.version {
		s.handedIn = epoch
	}
	if h.sent = slices.Delete(h.sent, at, at+1); len(h.sent) == 0 {
		h.due = now
	}
}
