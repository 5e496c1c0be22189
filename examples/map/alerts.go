package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	mostAlerts   = 200
	longestAlert = 4000 // letters

	notText  = "It is a photo, or some other file that the map cannot show."
	takenOff = " has been taken off the map."
)

// alert is an urgent update, which the page shows until somebody dismisses it.
type alert struct {
	// Key is the same for an alarm and its repeats, and for an update and its recovered copy.
	Key       string    `json:"key"`
	Text      string    `json:"text"`
	Seq       uint64    `json:"seq"`
	Place     place     `json:"place"`
	Time      time.Time `json:"time,omitzero"`
	Feature   string    `json:"feature,omitzero"` // the key of the first that it draws
	Dismissed bool      `json:"dismissed,omitzero"`
	// Seen is the Place that it had when it was dismissed.
	Seen place `json:"seen,omitzero"`
}

func newAlert(u update, c content, feature string) alert {
	words := c.words
	if words == "" {
		words = cmp.Or(describe(c.features), strings.TrimSpace(u.Text), notText)
	}
	a := alert{Key: fmt.Sprint(u.place()), Text: fmt.Sprintf("%.*s", longestAlert, words), Seq: u.Seq, Place: u.place(), Time: u.Time, Feature: feature}
	if len(a.Text) < len(words) {
		a.Text += "… (cut short)"
	}
	if c.alarm != "" {
		a.Key = "alarm " + c.alarm
	}
	return a
}

// raise keeps the alerts newest first. It makes a new list, since a page or the file may be reading the old.
func (a *atlas) raise(fresh alert) {
	alerts := slices.Clone(a.state.Alerts)
	if at := slices.IndexFunc(alerts, func(old alert) bool { return old.Key == fresh.Key }); at >= 0 {
		old := alerts[at]
		// History comes newest first. If an alarm turns out to have been cancelled since it was dismissed, this is a new one.
		dismissed := old.Dismissed && (old.Text == fresh.Text || fresh.Place.before(old.Seen))
		if fresh.Place.before(old.Place) {
			fresh = old
		}
		fresh.Dismissed, fresh.Seen = dismissed, old.Seen
		alerts = slices.Delete(alerts, at, at+1)
	}
	at, _ := slices.BinarySearchFunc(alerts, fresh.Place, func(old alert, p place) int { return slices.Compare(p[:], old.Place[:]) })
	if alerts = slices.Insert(alerts, at, fresh); len(alerts) > mostAlerts {
		alerts = a.dropOne(alerts)
	}
	a.state.Alerts, a.alertsRevision = alerts, a.revision
}

// dropOne drops the oldest that has been dismissed, or else the oldest, which the page then owns up to.
func (a *atlas) dropOne(alerts []alert) []alert {
	for at, old := range slices.Backward(alerts) {
		if old.Dismissed {
			return slices.Delete(alerts, at, at+1)
		}
	}
	a.state.AlertsDropped++
	return alerts[:len(alerts)-1]
}

// dismiss takes the texts that the user saw, by key, so that one which has changed since stays up.
func (a *atlas) dismiss(seen map[string]string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.revision++
	alerts := slices.Clone(a.state.Alerts)
	for i, shown := range alerts {
		if !shown.Dismissed && seen[shown.Key] == shown.Text {
			alerts[i].Dismissed, alerts[i].Seen = true, shown.Place
		}
	}
	if !slices.ContainsFunc(alerts, func(a alert) bool { return !a.Dismissed }) {
		a.state.AlertsDropped = 0
	}
	a.state.Alerts, a.alertsRevision = alerts, a.revision
}

// describe puts features in words, a line each.
func describe(features []json.RawMessage) string {
	var lines []string
	for _, raw := range features {
		var f, properties object
		_, _ = json.Unmarshal(raw, &f), json.Unmarshal(f["properties"], &properties) // what is missing is left out
		parts := []string{asText(cmp.Or(string(properties["name"]), string(f["id"]), "A feature"))}
		for _, key := range slices.Sorted(maps.Keys(properties)) {
			if key != "name" && key != "color" {
				parts = append(parts, key+": "+asText(string(properties[key])))
			}
		}
		if string(f["geometry"]) == "null" && len(properties) == 0 {
			parts[0] += takenOff
		}
		lines = append(lines, strings.Join(parts, "; "))
	}
	return strings.Join(lines, "\n")
}

// asText takes the quotes off a JSON string, and leaves anything else as it is.
func asText(value string) string {
	_ = json.Unmarshal([]byte(value), &value)
	return value
}
