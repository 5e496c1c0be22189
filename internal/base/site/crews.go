package site

import (
	"cmp"
	"strings"
)

// RosterPrefix starts the subjects under which the post changes how a member is known. See RosterSubject.
const RosterPrefix = "roster/"

// What can be changed. Each has a subject of its own, so that changes on both sides of a split all count.
const CallSignField, TeamsField, DutyField, RoleField = "call-sign", "teams", "duty", "role"

// The values of a member's duty.
const OnDuty, OffDuty = "on", "off"

// The values of a member's role. The post does not wait for an observer.
const CrewRole, ObserverRole = "crew", "observer"

// MaxObservers is as many as every pulse has room to name.
const MaxObservers = 8

// Former follows the name of a member that has no call sign of its own, once another has taken that name.
const Former = " (former)"

// RosterSubject takes the name that a member was enrolled under.
func RosterSubject(name, field string) string { return RosterPrefix + FolderName(name) + "/" + field }

// Crew is a member as it is known now, with its present Teams.
type Crew struct {
	Member
	CallSign string
	OffDuty  bool
}

// Changes is what the site's state has under RosterPrefix.
type Changes struct {
	// Unsure says that some may be missing or out of date.
	Unsure bool
	values map[string]string
	taken  map[string]int // counts the call signs, by AddressKey
}

// Set takes a subject's value.
func (c *Changes) Set(subject, value string) {
	if c.remove(subject); c.values == nil {
		c.values, c.taken = map[string]string{}, map[string]int{}
	}
	if value = CleanName(value); !isOfACallSign(subject) {
		c.values[subject] = value
	} else if CheckName(value) == nil {
		c.values[subject] = value
		c.taken[AddressKey(value)]++
	}
}

func (c *Changes) remove(subject string) {
	if sign := c.values[subject]; sign != "" && isOfACallSign(subject) {
		key := AddressKey(sign)
		if c.taken[key]--; c.taken[key] == 0 {
			delete(c.taken, key)
		}
	}
	delete(c.values, subject)
}

func isOfACallSign(subject string) bool { return strings.HasSuffix(subject, "/"+CallSignField) }

// IsEmpty reports that none is known.
func (c Changes) IsEmpty() bool { return len(c.values) == 0 }

// CallSign is the name that a member was enrolled under, unless that has changed.
func (c Changes) CallSign(name string) string {
	if len(c.taken) == 0 {
		return name
	} else if sign := c.values[RosterSubject(name, CallSignField)]; sign != "" || c.taken[AddressKey(name)] == 0 {
		return cmp.Or(sign, name)
	}
	return name + Former
}

// Crew has a member on duty in any doubt, so that its silence is not passed over.
func (c Changes) Crew(m Member) Crew {
	if c.IsEmpty() {
		return Crew{Member: m, CallSign: m.Name}
	}
	if typed, isSet := c.values[RosterSubject(m.Name, TeamsField)]; isSet {
		m.Teams, _ = CleanTeams(typed) // the post has checked them
	}
	return Crew{m, c.CallSign(m.Name), !c.Unsure && c.values[RosterSubject(m.Name, DutyField)] == OffDuty}
}

// Namesakes finds two members that have one call sign, as each side of a split may leave them.
func (c Changes) Namesakes(members []Member, hasLeft func(*Member) bool) (pair [2]Crew, found bool) {
	holders, isAnyShared := map[string]Member{}, false
	for _, count := range c.taken {
		isAnyShared = isAnyShared || count > 1
	}
	for i := 0; i < len(members) && isAnyShared; i++ {
		sign := c.values[RosterSubject(members[i].Name, CallSignField)]
		if sign == "" || hasLeft(&members[i]) {
			continue
		} else if first, isHeld := holders[AddressKey(sign)]; isHeld {
			return [2]Crew{c.Crew(first), c.Crew(members[i])}, true
		}
		holders[AddressKey(sign)] = members[i]
	}
	return pair, false
}

// Standings is what the post knows of a member's key. HasLeft is true of one that is revoked, and IsAppointed of a post or spare.
type Standings interface {
	HasLeft(m *Member) bool
	IsAppointed(m *Member) bool
}

// IsMarkedObserver takes the name that a member was enrolled under. The mark does not count for a spare.
func (c Changes) IsMarkedObserver(name string) bool {
	return c.values[RosterSubject(name, RoleField)] == ObserverRole
}
