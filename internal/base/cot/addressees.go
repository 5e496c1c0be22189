package cot

import (
	"slices"
	"strings"

	"tidecast/internal/base/site"
)

// Recipient is a screen, by all that an event may be addressed to.
type Recipient struct {
	// Crew is its tablet, with its call sign. It is empty if that is not known.
	Crew Crew
	// Names are those of its device, from Event.Names.
	Names []string
	// IsPost says that it gets what is for the command post.
	IsPost bool
	// InEveryTeam says that it gets the chat of every team and role, as a map does that knows of no device.
	InEveryTeam bool
}

// Gets reports that the event is for this screen. It is the one test of that, for ATAK and for the map.
func (r Recipient) Gets(e *Event) bool {
	to := e.To
	if strings.HasPrefix(e.Partner, crewPrefix) && len(to) > 0 { // a call sign may have passed to another tablet, and a uid never does
		to = []string{e.Partner}
	}
	return IsFor(to, r.Names) || r.InEveryTeam && e.RoomAddress() != "" || r.IsPost && IsFor(to, []string{Post.UID, Post.Callsign}) ||
		r.Crew != "" && slices.ContainsFunc(to, r.Crew.IsCalled)
}

// IsCalled reports that others know the crew by this uid or callsign.
func (c Crew) IsCalled(name string) bool {
	tablet, sign := c.parts()
	return name == c.Contact("").UID || slices.ContainsFunc([]string{tablet, sign, tablet + site.Former}, func(own string) bool { return name == own || strings.HasPrefix(name, own+": ") })
}

// IsFor reports whether a client that goes by these names should get an event that is addressed to those.
func IsFor(to, names []string) bool {
	return len(to) == 0 || slices.ContainsFunc(names, func(name string) bool { return slices.Contains(to, name) })
}
