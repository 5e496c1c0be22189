package main

// Why a unit may no longer be where it is drawn. The page puts these after its name.
const (
	disconnected = "disconnected"
	noFix        = "no GPS fix"
)

// doubt is word, later than a feature, that it may have moved. A crew that has dropped out is the one
// that others must be able to find, so it stays at its last place.
type doubt struct {
	Why   string `json:"why"`
	Seq   uint64 `json:"seq"`
	Place place  `json:"place"`
}

// addDoubt notes it even of a feature that is not known, since that may come later with the history.
func (a *atlas) addDoubt(key string, d doubt) {
	e, known := a.state.Features[key]
	if !known {
		e.Removed = true
	}
	if d.Place.before(e.Place) || e.Doubt != nil && d.Place.before(e.Doubt.Place) || !known && a.bytes > mostBytes {
		return
	}
	e.Doubt = &d
	a.put(key, e)
}

// outlasting returns the doubt if it is later than a place, and otherwise nil.
func (d *doubt) outlasting(p place) *doubt {
	if d == nil || !p.before(d.Place) {
		return nil
	}
	return d
}
