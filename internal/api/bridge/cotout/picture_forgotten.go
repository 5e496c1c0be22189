package cotout

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidecast/internal/api/bridge"

	"tidecast"
	"tidecast/internal/host/sleep"
)

// A picture has room for only so many tombstones, but the stream still has their words. So a word that may be older than one
// which is forgotten is in doubt. The stream is searched for a later one. If that may be a removal, the clients wait for the search.

// doubt judges a word before it is kept. One that replaces another is as sure as that was.
func (p *picture) doubt(t *thing, w *word) {
	if w.search, w.hidden = 0, false; w.sender != "" || !p.forgotten.MayOutrank(w.mark) {
		return
	}
	if i := t.indexOfKind(w); i >= 0 {
		w.search, w.hidden = t.words[i].search, t.words[i].hidden
	} else {
		w.search, w.hidden = p.searches+1, p.forgottenRemovals.MayOutrank(w.mark)
	}
	// An alarm cannot wait. The search takes it back if it was cancelled.
	w.hidden, p.hasDoubts = w.hidden && !w.IsAlarm(), p.hasDoubts || w.search > p.searches
}

func (p *picture) beginSearch() (isDue bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isDue, p.hasDoubts = p.hasDoubts, false; isDue {
		p.searches++
	}
	return isDue
}

func (p *picture) isInDoubtOf(w *word) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(append(p.thingsOf(slices.Collect(maps.Keys(p.labelled[w.tenure.Subject]))), p.things[w.Subject()]), func(t *thing) bool {
		return t != nil && slices.ContainsFunc(t.words, func(held *word) bool { return held.search > 0 })
	})
}

// endSearch shows what was in doubt before it began. If it did not reach the end, that is searched for again.
func (p *picture) endSearch(reachedEnd bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, t := range p.inOrder() {
		shown := false
		for _, w := range t.words {
			if w.search == 0 || w.search > p.searches {
				continue
			}
			if shown, w.hidden = shown || w.hidden, false; reachedEnd {
				w.search = 0
			} else {
				p.hasDoubts = true
			}
		}
		for w := range p.watchers {
			if shown {
				w.show(now, t)
			}
		}
	}
}

// holeRetry is the rest after a search that could not read all of the stream.
const holeRetry = 15 * time.Second

// keepSearching runs until ctx ends.
func (f *follower) keepSearching(ctx context.Context) error {
	for sleep.For(ctx, lookGap) {
		if !f.picture.beginSearch() {
			continue
		}
		status, err := f.Node.Status(ctx)
		if err != nil {
			f.picture.searchAgain()
			continue
		}
		reached, _ := bridge.ReadBack(ctx, f.Node, tidecast.Cursor{}, status.Delivered, func(u tidecast.Update) bool {
			if slices.ContainsFunc(f.translator.wordsIn(u), f.picture.isInDoubtOf) {
				f.add(u, false)
			}
			return true
		})
		if ctx.Err() != nil {
			f.picture.searchAgain()
		} else if f.picture.endSearch(reached.Seq >= status.Delivered); reached.Seq < status.Delivered {
			sleep.For(ctx, holeRetry)
		}
	}
	return nil
}

func (p *picture) searchAgain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasDoubts = true
}
