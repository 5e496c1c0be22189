package site

import (
	"cmp"
	"fmt"
	"slices"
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
	taken  map[string]bool // by NameKey
}

// Set takes a subject's value.
func (c *Changes) Set(subject, value string) {
	if c.values == nil {
		c.values, c.taken = map[string]string{}, map[string]bool{}
	}
	if value = CleanName(value); !strings.HasSuffix(subject, "/"+CallSignField) {
		c.values[subject] = value
	} else if CheckName(value) == nil {
		c.values[subject], c.taken[NameKey(value)] = value, true
	}
}

// IsEmpty reports that none is known.
func (c Changes) IsEmpty() bool { return len(c.values) == 0 }

// CallSign is the name that a member was enrolled under, unless that has changed.
func (c Changes) CallSign(name string) string {
	if len(c.taken) == 0 {
		return name
	} else if sign := c.values[RosterSubject(name, CallSignField)]; sign != "" || !c.taken[NameKey(name)] {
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
	holders := map[string]Member{}
	for i := 0; i < len(members) && len(c.taken) > 0; i++ {
		sign := c.values[RosterSubject(members[i].Name, CallSignField)]
		if sign == "" || hasLeft(&members[i]) {
			continue
		} else if first, isHeld := holders[NameKey(sign)]; isHeld {
			return [2]Crew{c.Crew(first), c.Crew(members[i])}, true
		}
		holders[NameKey(sign)] = members[i]
	}
	return pair, false
}

// Observers lists them in the members' order. In doubt, one of those known before stays, unless its role has been read.
// A post or spare is none, since it must be current to take over. After a split there may be too many, and the last are then none.
func (c Changes) Observers(members []Member, before []ID, standing Standings) (ids []ID) {
	for _, m := range members {
		role := c.values[RosterSubject(m.Name, RoleField)]
		isMarked := role == ObserverRole || role == "" && c.Unsure && slices.Contains(before, m.ID)
		if isMarked && len(ids) < MaxObservers && !standing.HasLeft(&m) && !standing.IsAppointed(&m) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Standings is what the post knows of a member's key. HasLeft is true of one that is revoked, and IsAppointed of a post or spare.
type Standings interface {
	HasLeft(m *Member) bool
	IsAppointed(m *Member) bool
}

// Check says why a subject under RosterPrefix cannot have that value.
func (c Changes) Check(subject, value string, members []Member, standing Standings) error {
	folder, field, _ := strings.Cut(strings.TrimPrefix(subject, RosterPrefix), "/")
	own := slices.IndexFunc(members, func(m Member) bool { return FolderName(m.Name) == folder })
	switch value = CleanName(value); {
	case own < 0:
		return fmt.Errorf("the post's roster has no member whose folder is called %.80q", folder)
	case field == TeamsField:
		_, err := CleanTeams(value)
		return err
	case field == DutyField && (value == OnDuty || value == OffDuty), field == RoleField && value == CrewRole:
		return nil
	case field == RoleField && value == ObserverRole:
		return c.checkObserver(&members[own], members, standing)
	case field != CallSignField:
		return fmt.Errorf("under %s a member has only a %s, %s, a %s that is %s or %s, and a %s that is %s or %s",
			RosterPrefix, CallSignField, TeamsField, DutyField, OnDuty, OffDuty, RoleField, CrewRole, ObserverRole)
	}
	for i, m := range members {
		switch other := c.Crew(m); {
		case i == own || standing.HasLeft(&m) || !SameName(other.CallSign, value):
		case c.values[RosterSubject(m.Name, CallSignField)] != "":
			return fmt.Errorf("%q is the call sign of the tablet %q: give that another first", value, m.Name)
		case !other.OffDuty:
			return fmt.Errorf("%q is on duty: set it off duty, or give it another call sign, first", m.Name)
		}
	}
	return CheckName(value)
}

func (c Changes) checkObserver(m *Member, members []Member, standing Standings) error {
	if standing.IsAppointed(m) {
		return fmt.Errorf("%q is a post or spare, which must be current to take over, so it cannot be an observer", m.Name)
	} else if all := c.Observers(members, nil, standing); len(all) == MaxObservers && !slices.Contains(all, m.ID) {
		return fmt.Errorf("the site has %d observers already, which is the most", MaxObservers)
	}
	return nil
}
