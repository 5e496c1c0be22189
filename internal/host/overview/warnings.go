package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/bidi"

	"tidecast/internal/base/site"
)

// mostListed is how many names a sentence holds.
const mostListed = 5

// gatherAccusations leaves out what revoked members say, and what is said of them.
func (d *drawing) gatherAccusations() {
	d.accusers = map[site.ID][]string{}
	for _, c := range d.Contacts {
		for _, accused := range c.Accused {
			if !d.Revoked[c.ID] && !d.Revoked[accused] {
				d.accusers[accused] = append(d.accusers[accused], d.name(c.ID))
			}
		}
	}
}

func (d *drawing) warnings() (warnings []string) {
	for _, id := range slices.Sorted(maps.Keys(d.accusers)) {
		warnings = append(warnings, fmt.Sprintf("%s is accused of sending forged data by %s. If that is believed, revoke it.",
			Isolate(d.name(id)), listed(d.accusers[id])))
	}
	for _, c := range d.live {
		if d.hasTwin(c) {
			warnings = append(warnings, fmt.Sprintf("The folder of %s is running on two devices. Stop one, and enrol it under a name of its own.",
				Isolate(d.name(c.ID))))
		}
	}
	return warnings
}

func listed(names []string) string {
	var shown []string
	for _, name := range names[:min(len(names), mostListed)] {
		shown = append(shown, Isolate(name))
	}
	if len(names) > mostListed {
		return fmt.Sprintf("%s and %d more", strings.Join(shown, ", "), len(names)-mostListed)
	}
	return strings.Join(shown, ", ")
}

// Isolate keeps a right-to-left name from reordering the words and figures beside it.
func Isolate(name string) string {
	if strings.ContainsFunc(name, func(r rune) bool {
		properties, _ := bidi.LookupRune(r)
		return properties.Class() == bidi.R || properties.Class() == bidi.AL || properties.Class() == bidi.AN
	}) {
		return "\u2068" + name + "\u2069"
	}
	return name
}
