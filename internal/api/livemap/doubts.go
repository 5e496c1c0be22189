package livemap

// Why a unit may no longer be where it is drawn. The page puts these after its name.
const (
	disconnected = "disconnected"
	noFix        = "no GPS fix"
	unplaced     = "not its latest reading"
)

// doubt is word, later than a feature, that it may have moved. A crew that has dropped out is the one
// that others must be able to find, so it stays at its last place.
type doubt struct {
	Why string `json:"why"`
	mark
}

// addDoubt notes it even of a feature that is not known, since that may come later with the history.
func (a *atlas) addDoubt(key string, d doubt) {
	e, known := a.state.Features[key]
	if d.Before(e.mark) || e.Doubt != nil && (d.Before(e.Doubt.mark) || e.Prefers(e.Doubt.mark, d.mark)) {
		return
	}
	e.Doubt, e.Removed = &d, e.Removed || !known
	a.put(key, a.judged(e))
}

// outlasting returns the doubt if it is later than an update, and otherwise nil.
func (d *doubt) outlasting(m mark) *doubt {
	if d == nil || !m.Before(d.mark) {
		return nil
	}
	return d
}
