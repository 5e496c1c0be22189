package app

import (
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// view is all that the shell shows, holds and sounds.
type view struct {
	// name is empty until the tablet is enrolled, and link until its map has started.
	name, link string
	settings   Settings
	contact    string
	// atakPackage is the file that lets ATAK connect, once there is one.
	atakPackage string
	// troubles are by the part that has them, and empty for one that works.
	troubles map[string]string
	ringing  int
	order    string
}

func (v *view) encode() string {
	var status []string
	for _, part := range slices.Sorted(maps.Keys(v.troubles)) {
		status = append(status, v.troubles[part])
	}
	status = slices.DeleteFunc(append(status, v.contact), func(line string) bool { return line == "" })
	return url.Values{
		"name": {v.name}, "link": {v.link}, "status": {strings.Join(status, "\n")},
		"ringing": {strconv.Itoa(v.ringing)}, "order": {v.order}, "atak_package": {v.atakPackage},
		ATAKField: {strconv.FormatBool(v.settings.ATAK)}, PeersField: {strings.Join(v.settings.Peers, " ")},
	}.Encode()
}

// screen gives the shell the whole view after each change, so that the shell has nothing to work out.
type screen struct {
	mu    sync.Mutex
	view  view
	shell io.Writer
	shown string
}

func (s *screen) change(edit func(*view)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit(&s.view)
	if line := s.view.encode(); line != s.shown {
		s.shown = line
		fmt.Fprintln(s.shell, line)
	}
}

func (s *screen) trouble(part, words string) { s.change(func(v *view) { v.troubles[part] = words }) }
