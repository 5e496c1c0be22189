package scenario

import (
	"fmt"
	"slices"
	"strings"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// readObservers follows the events, which may promote a node.
func (s *Scenario) readObservers(v value) {
	for _, item := range v.list("each of observers") {
		node := s.node(item)
		if slices.Contains(s.Posts(), node) {
			item.fail("node %d can be the post, and so cannot be an observer", node)
		}
		s.Observers = append(s.Observers, node)
	}
	slices.Sort(s.Observers)
	if s.Observers = slices.Compact(s.Observers); len(s.Observers) > site.MaxObservers {
		v.fail("a site has at most %d observers", site.MaxObservers)
	}
}

// markObserver is one of a run's first updates, as `tidecast crew --observer` publishes it.
func (s *Scenario) markObserver(counter uint64) Update {
	label := packet.Label{Subject: site.RosterSubject(fmt.Sprint("tablet ", s.Observers[counter-1]), site.RoleField)}
	body := []byte(site.ObserverRole + strings.Repeat(" ", int(counter-1))) // the post ignores the spaces, and the checker tells marks apart by them
	return Update{counter, 0, body, len(stored(label, body)), label}
}
