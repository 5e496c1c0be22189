package fold

// Serve does a turn's work for a reader, and reports whether more is ready.
//
// A page from beyond a gap keeps the table from being exact until the gap is filled, which may be never on a node that is cut off.
// A reader that takes only an exact state then gets one from a second table, which ends before the gap. Any other keeps the page's newer values.
func (k *Keeper) Serve(w *Watch, made uint64, isOver func() bool) (_ News, paused bool) {
	paused = k.Advance(isOver)
	w.CutOff = w.CutOff || w.Stalled && k.awaited > 0 && k.history.Seek(k.awaited-1)
	if k.cover.latest() <= k.At {
		k.fallback = nil
	} else if w.OnlyExact && w.CutOff && !paused && k.At > 0 {
		if k.fallback == nil {
			k.fallback = New(beforeGap{k.history, k})
		}
		if paused = k.fallback.Advance(isOver); k.fallback.Exact() && k.fallback.At == k.At {
			news := k.fallback.Tell(w, made)
			news.Behind = true
			return news, paused
		}
	}
	return k.Tell(w, made), paused
}

// beforeGap is a history as far as a keeper has read it. It has nothing fetched.
type beforeGap struct {
	History
	keeper *Keeper
}

func (h beforeGap) Marked() uint64              { return h.keeper.At }
func (h beforeGap) Seek(n uint64) (absent bool) { return !h.Has(n) }
func (beforeGap) Await(uint64) (lost bool)      { return false }
func (beforeGap) GoLive()                       {}
