package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

const (
	mostFeatures = 50_000
	mostBytes    = 64 << 20
	// entryBytes is what an entry takes beside its key and feature.
	entryBytes = 100
)

// atlas is the map: for each id, the feature that was accepted last. That does not depend on the order
// in which updates come, so old history can be read behind the live stream.
type atlas struct {
	mu    sync.Mutex
	state state
	drawn int // features that are not removals
	bytes int
	// revision counts changes. edition changes when features are forgotten, which no revision can tell.
	edition  string
	revision uint64
	// alertsRevision is that of the last change to the alerts.
	alertsRevision uint64
}

// state is saved with the changes that led to it, so the features and the cursors cannot disagree.
type state struct {
	Cursor string `json:"cursor"`
	Seq    uint64 `json:"seq"`
	Gaps   []gap  `json:"gaps,omitzero"`

	Skipped uint64 `json:"skipped"`           // updates that were not GeoJSON features
	Bad     uint64 `json:"bad,omitzero"`      // features that could not be drawn
	LastBad string `json:"last_bad,omitzero"` // why the last could not
	LeftOut uint64 `json:"left_out,omitzero"` // features that there was no room for

	// Alerts is left out of changes that have not touched it.
	Alerts        []alert `json:"alerts,omitzero"`
	AlertsDropped uint64  `json:"alerts_dropped,omitzero"` // that there was no room for, and nobody had dismissed

	Features map[string]entry `json:"features"`
}

// entry is a feature, and the update that last changed it. A removal is kept too, or an older update
// that came later would bring its feature back.
type entry struct {
	Seq       uint64          `json:"seq"`
	Place     place           `json:"place"`
	Recovered bool            `json:"recovered,omitzero"`
	Removed   bool            `json:"removed,omitzero"`
	Feature   json.RawMessage `json:"feature"`
	Doubt     *doubt          `json:"doubt,omitzero"`

	revision uint64
}

func newAtlas() *atlas {
	return &atlas{edition: rand.Text(), state: state{Features: map[string]entry{}}}
}

// position is the last update of the live stream that the map has.
func (a *atlas) position() (cursor string, seq uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return cmp.Or(a.state.Cursor, "0"), a.state.Seq
}

// apply adds the next update of the live stream.
func (a *atlas) apply(u update) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.Cursor, a.state.Seq = u.Cursor, u.Seq
	a.merge(u)
}

func (a *atlas) merge(u update) {
	a.revision++
	c, drawn := contentOf(u.Text)
	var first string
	for i, raw := range c.features {
		key := a.add(raw, fmt.Sprintf("update %d.%d", u.Seq, i), entry{Seq: u.Seq, Place: u.place(), Recovered: u.Recovered})
		first = cmp.Or(first, key)
	}
	if c.doubted != "" {
		a.addDoubt(textKey(c.doubted), doubt{c.why, u.Seq, u.place()})
	}
	if u.Urgent || c.alarm != "" {
		a.raise(newAlert(u, c, first))
	} else if !drawn {
		a.state.Skipped++
	}
}

// add puts a feature on the map under its id, or under key if it has none. It returns the one that it used.
func (a *atlas) add(raw json.RawMessage, key string, e entry) string {
	f, err := parseFeature(raw)
	if err == nil && f.unfixed && f.key == "" {
		err = errors.New("it is at 0, 0, as from a device with no GPS fix")
	}
	if err != nil {
		a.state.Bad++
		a.state.LastBad = fmt.Sprintf("in update %d: %v", e.Seq, err)
		return ""
	}
	key, e.Feature, e.Removed = cmp.Or(f.key, key), f.json, f.removes
	old, known := a.state.Features[key]
	switch {
	case f.unfixed:
		a.addDoubt(key, doubt{noFix, e.Seq, e.Place})
	case known && e.Place.before(old.Place) || f.removes && f.key == "":
	case a.hasRoom(f, known && !old.Removed):
		e.Doubt = old.Doubt.outlasting(e.Place)
		a.put(key, e)
	default:
		a.state.LeftOut++
	}
	return key
}

// hasRoom turns away features without an id first, since a feed of them never stops growing, and
// changes to those on the map last.
func (a *atlas) hasRoom(f feature, replaces bool) bool {
	bytes := a.bytes + len(f.json)
	switch {
	case replaces:
		return f.removes || bytes <= 2*mostBytes
	case f.key == "":
		return a.drawn < mostFeatures/2 && bytes <= mostBytes/2
	}
	return (f.removes || a.drawn < mostFeatures) && bytes <= mostBytes
}

func (a *atlas) put(key string, e entry) {
	a.forget(key)
	e.revision = a.revision
	a.state.Features[key] = e
	a.count(key, e, 1)
}

func (a *atlas) forget(key string) {
	if old, known := a.state.Features[key]; known {
		delete(a.state.Features, key)
		a.count(key, old, -1)
	}
}

func (a *atlas) count(key string, e entry, sign int) {
	if a.bytes += sign * (len(key) + len(e.Feature) + entryBytes); !e.Removed {
		a.drawn += sign
	}
}

// rewind leaves a stranded branch for the last update that it shares with the stream. What the branch
// had replaced is not kept, so the shared history is read again.
func (a *atlas) rewind(shared string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state = state{Features: a.state.Features, Alerts: a.state.Alerts, AlertsDropped: a.state.AlertsDropped}
	a.skipTo(shared, false)
	for key, e := range a.state.Features {
		if e.Seq > a.state.Seq {
			a.forget(key)
		} else if e.Doubt != nil && e.Doubt.Seq > a.state.Seq {
			e.Doubt = nil
			a.put(key, e)
		}
	}
	a.edition = rand.Text()
}

// changes is what a page or the file lacks.
type changes struct {
	state
	Edition  string `json:"edition"`
	Revision uint64 `json:"revision"`
}

// changes returns the features that changed after a revision, or all of them for another edition.
func (a *atlas) changes(edition string, after uint64) changes {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := changes{a.state, a.edition, a.revision}
	c.Gaps = slices.Clone(c.Gaps)
	if edition != a.edition {
		c.Features = maps.Clone(c.Features)
		return c
	}
	if c.Features = map[string]entry{}; a.alertsRevision <= after {
		c.Alerts = nil
	}
	for key, e := range a.state.Features {
		if e.revision > after {
			c.Features[key] = e
		}
	}
	return c
}

func (a *atlas) size() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bytes
}
