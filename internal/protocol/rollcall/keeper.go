package rollcall

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
)

// keeper saves the sheets that others send: a post to its neighbours, and those to a later post.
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

// handover gives the present post the sheets of other terms, one at a time and the newest first.
type handover struct {
	sent    *shelved
	version tag
	awaited proof
	due     time.Duration
}

func (a *answerer) handOver(now time.Duration, via *relay) {
	h, term := &a.handover, a.Stream.TermID()
	h.sent, h.due = nil, control.Never
	for _, s := range slices.Backward(a.shelf.sheets) {
		if s.Term != term && s.handedIn != a.call.Epoch && (h.sent == nil || s.triedAt < h.sent.triedAt) && a.Stream.HonestKey(s.Term) != nil {
			h.sent = s
		}
	}
	switch {
	case h.sent == nil:
	case !via.hasWay():
		h.sent, h.due = nil, now+idlePoll
	default:
		h.awaited, h.version = a.dispatch(now, via, receipt{sheet: h.sent.raw}), h.sent.tag()
		h.sent.triedAt, h.due = now, now+firstPatience
	}
}

func (h *handover) confirmed(now time.Duration, p proof, epoch uint64) {
	if h.sent != nil && p == h.awaited {
		if h.sent.tag() == h.version {
			h.sent.handedIn = epoch
		}
		h.sent.triedAt, h.sent, h.due = 0, nil, now
	}
}
