package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"strings"
	"sync"
	"sync/atomic"
)

// atlas is the map: what the updates up to its cursor add up to.
type atlas struct {
	file      string
	connected atomic.Bool

	mu      sync.Mutex
	state   state
	saved   string // the cursor in the file
	edition string // changes whenever what a page holds may be ahead of the state
}

// state is saved in one piece, so the features and the cursor cannot disagree after a crash.
type state struct {
	Cursor   string           `json:"cursor"`
	Seq      uint64           `json:"seq"`
	Skipped  uint64           `json:"skipped"` // updates that were not GeoJSON features
	Features map[string]entry `json:"features"`
}

// entry is a feature, and the update that last changed it.
type entry struct {
	Seq     uint64  `json:"seq"`
	Feature feature `json:"feature"`
}

// feature is a GeoJSON Feature or FeatureCollection.
type feature struct {
	Type       string          `json:"type"`
	ID         json.RawMessage `json:"id,omitzero"`
	Geometry   json.RawMessage `json:"geometry"`
	Properties json.RawMessage `json:"properties"`
	Features   []feature       `json:"features,omitzero"`
}

func openAtlas(file string) (*atlas, error) {
	a := &atlas{file: file}
	a.clear()
	saved, err := os.ReadFile(file)
	if err == nil {
		a.state = state{}
		// Saving would overwrite a file that was named by mistake.
		if err = json.Unmarshal(saved, &a.state); err == nil && a.state.Features == nil {
			err = errors.New("it is not a saved map")
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; remove it to draw the map from the start", file, err)
	}
	a.saved = a.state.Cursor
	return a, nil
}

func (a *atlas) clear() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state, a.edition = state{Features: map[string]entry{}}, rand.Text()
}

func (a *atlas) cursor() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return cmp.Or(a.state.Cursor, "0")
}

// apply adds an update's features. One with an id replaces the last with that id, and the page takes
// one with no geometry off the map.
func (a *atlas) apply(u update) {
	var whole feature
	err := json.Unmarshal([]byte(strings.TrimPrefix(u.Text, "\ufeff")), &whole)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.Cursor, a.state.Seq = u.Cursor, u.Seq
	if err != nil || whole.Type != "Feature" && whole.Type != "FeatureCollection" {
		a.state.Skipped++
		return
	}
	if whole.Type == "Feature" {
		whole.Features = []feature{whole}
	}
	for i, f := range whole.Features {
		key := string(f.ID)
		if key == "" || key == "null" {
			key = fmt.Sprintf("update %d.%d", u.Seq, i)
		} else if name := ""; json.Unmarshal(f.ID, &name) == nil {
			key = "id " + name // the same whether or not its writer escapes accents
		}
		a.state.Features[key] = entry{u.Seq, f}
	}
}

// changes is what a page lacks.
type changes struct {
	state
	Edition   string `json:"edition"`
	Connected bool   `json:"connected"`
}

// changes returns the features that changed after an update, or all of them for a page of another edition.
func (a *atlas) changes(edition string, after uint64) changes {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := changes{a.state, a.edition, a.connected.Load()}
	if c.Features = maps.Clone(c.Features); edition == a.edition {
		maps.DeleteFunc(c.Features, func(_ string, e entry) bool { return e.Seq <= after })
	}
	return c
}

// save replaces the file, so that a crash leaves the old state or the new.
func (a *atlas) save() error {
	now := a.changes("", 0).state
	if now.Cursor == a.saved {
		return nil
	}
	file, err := os.Create(a.file + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(now), file.Sync(), file.Close()); err != nil {
		return err
	}
	a.saved = now.Cursor
	return os.Rename(file.Name(), a.file)
}
