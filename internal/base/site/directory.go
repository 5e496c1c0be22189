package site

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Directory finds members by their names. It is kept up change by change, so that no question costs as much as the roster.
type Directory struct {
	// LacksMembers says that the site has later members than those listed.
	LacksMembers bool

	changes Changes
	// isLent says that somebody has those, who may read them on another goroutine.
	isLent bool

	byFolder map[string]*listing
	// These go by AddressKey: of the present call sign, the enrolled name, and each team.
	bySign, byName, byTeam holders
	// observers has those whose role says so.
	observers []*listing
}

// listing is a member as it is known now. Its duty is not kept up, since that depends on Changes.Unsure.
type listing struct {
	Crew
	enrolled Member
	signKey  string
	teamKeys []string
}

// holders has lists in the order of the members' numbers.
type holders map[string][]*listing

func (h holders) add(key string, e *listing) { h[key] = including(h[key], e) }

func (h holders) remove(key string, e *listing) {
	if h[key] = excluding(h[key], e); len(h[key]) == 0 {
		delete(h, key)
	}
}

func byNumber(a, b *listing) int { return cmp.Compare(a.ID, b.ID) }

func including(list []*listing, e *listing) []*listing {
	if at, isListed := slices.BinarySearchFunc(list, e, byNumber); !isListed {
		return slices.Insert(list, at, e)
	}
	return list
}

func excluding(list []*listing, e *listing) []*listing {
	if at, isListed := slices.BinarySearchFunc(list, e, byNumber); isListed {
		return slices.Delete(list, at, at+1)
	}
	return list
}

// DirectoryOf has the members as those changes leave them.
func DirectoryOf(members []Member, changes Changes) *Directory {
	d := NewDirectory(members)
	for subject, value := range changes.values {
		d.Set(subject, value)
	}
	d.SetUnsure(changes.Unsure)
	return d
}

// NewDirectory has the members as they were enrolled.
func NewDirectory(members []Member) *Directory {
	d := &Directory{byFolder: map[string]*listing{}, bySign: holders{}, byName: holders{}, byTeam: holders{}}
	for _, m := range members {
		d.enrol(Crew{Member: m, CallSign: m.Name})
	}
	return d
}

func (d *Directory) enrol(crew Crew) {
	e := &listing{Crew: Crew{Member: Member{ID: crew.ID}}, enrolled: crew.Member}
	d.byFolder[FolderName(crew.Name)] = e
	d.byName.add(AddressKey(crew.Name), e)
	d.relist(e, crew)
}

func (d *Directory) relist(e *listing, crew Crew) {
	was := e.Crew
	if e.Crew = crew; crew.CallSign != was.CallSign {
		d.bySign.remove(e.signKey, e)
		e.signKey = AddressKey(crew.CallSign)
		d.bySign.add(e.signKey, e)
	}
	if crew.Teams == was.Teams {
		return
	}
	for _, key := range e.teamKeys {
		d.byTeam.remove(key, e)
	}
	e.teamKeys = crew.TeamNames()
	for i, team := range e.teamKeys {
		e.teamKeys[i] = AddressKey(team)
		d.byTeam.add(e.teamKeys[i], e)
	}
}

// Set takes the value of a subject under RosterPrefix.
func (d *Directory) Set(subject, value string) {
	d.change(subject, func() { d.changes.Set(subject, value) })
}

// Remove says that such a subject has none.
func (d *Directory) Remove(subject string) { d.change(subject, func() { d.changes.remove(subject) }) }

// SetUnsure says whether some changes may be missing or out of date.
func (d *Directory) SetUnsure(isUnsure bool) { d.changes.Unsure = isUnsure }

// IsUnsure is as SetUnsure has left it.
func (d *Directory) IsUnsure() bool { return d.changes.Unsure }

func (d *Directory) change(subject string, apply func()) {
	c := &d.changes
	if d.isLent {
		c.values, c.taken, d.isLent = maps.Clone(c.values), maps.Clone(c.taken), false
	}
	before := c.values[subject]
	apply()
	e, field := d.subjectOf(subject)
	var affected []*listing
	if field == CallSignField { // a member is "former" while another has its name
		affected = slices.Concat(d.byName[AddressKey(before)], d.byName[AddressKey(c.values[subject])])
	}
	switch {
	case e == nil, field == DutyField:
	case field == RoleField && c.values[subject] == ObserverRole:
		d.observers = including(d.observers, e)
	case field == RoleField:
		d.observers = excluding(d.observers, e)
	default:
		affected = append(affected, e)
	}
	for _, e := range affected {
		d.relist(e, c.Crew(e.enrolled))
	}
}

// subjectOf gives nil for a member that is not listed.
func (d *Directory) subjectOf(subject string) (_ *listing, field string) {
	folder, field, _ := strings.Cut(strings.TrimPrefix(subject, RosterPrefix), "/")
	return d.byFolder[folder], field
}

// Changes are the caller's to keep.
func (d *Directory) Changes() Changes {
	d.isLent = true
	return d.changes
}

// CallSign is that of Changes.
func (d *Directory) CallSign(name string) string { return d.changes.CallSign(name) }

// Enrolled finds the member that was enrolled under a name, whoever now has that as a call sign. It may have left.
func (d *Directory) Enrolled(name string) (m Member, found bool) {
	for _, e := range d.byName[AddressKey(name)] {
		if e.Name == name || m.Name != name && SameName(e.Name, name) {
			m, found = e.enrolled, true
		}
	}
	return m, found
}

// Knows reports that a name is some member's, as its call sign or as it was enrolled.
func (d *Directory) Knows(name string) bool {
	key := AddressKey(name)
	return len(d.bySign[key])+len(d.byName[key]) > 0
}

// Observers lists them by number. In doubt, one of those known before stays, unless its role has been read.
// A post or spare is none, since it must be current to take over. After a split there may be too many, and the last are then none.
func (d *Directory) Observers(before []ID, standing Standings) (ids []ID) {
	marked := slices.Clone(d.observers)
	if d.changes.Unsure && len(before) > 0 {
		for _, e := range d.byFolder {
			if slices.Contains(before, e.ID) && d.changes.values[RosterSubject(e.Name, RoleField)] == "" {
				marked = including(marked, e)
			}
		}
	}
	for _, e := range marked {
		if len(ids) < MaxObservers && !standing.HasLeft(&e.Member) && !standing.IsAppointed(&e.Member) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Claim names what a change takes that others may want too: a call sign, or a place among the observers. Only then does Check depend on the other changes.
func Claim(subject, value string) string {
	switch value = CleanName(value); {
	case isOfACallSign(subject):
		return CallSignField + "/" + AddressKey(value)
	case strings.HasSuffix(subject, "/"+RoleField) && value == ObserverRole:
		return RoleField
	}
	return ""
}

// Check says why a subject under RosterPrefix cannot have that value.
func (d *Directory) Check(subject, value string, standing Standings) error {
	own, field := d.subjectOf(subject)
	switch value = CleanName(value); {
	case own == nil:
		folder, _, _ := strings.Cut(strings.TrimPrefix(subject, RosterPrefix), "/")
		return fmt.Errorf("the post's roster has no member whose folder is called %.80q", folder)
	case field == TeamsField:
		return d.checkTeams(own, value, standing)
	case field == DutyField && (value == OnDuty || value == OffDuty), field == RoleField && value == CrewRole:
		return nil
	case field == RoleField && value == ObserverRole:
		return d.checkObserver(&own.Member, standing)
	case field != CallSignField:
		return fmt.Errorf("under %s a member has only a %s, %s, a %s that is %s or %s, and a %s that is %s or %s",
			RosterPrefix, CallSignField, TeamsField, DutyField, OnDuty, OffDuty, RoleField, CrewRole, ObserverRole)
	}
	return d.checkCallSign(own, value, standing)
}

func (d *Directory) checkCallSign(own *listing, value string, standing Standings) error {
	key := AddressKey(value)
	switch {
	case value != own.Name && checkEnding(value) != nil:
		return checkEnding(value)
	case key == own.signKey && len(d.bySign[key]) == 1:
		return CheckName(value)
	case key != AddressKey(own.Name) && d.isOfAPost(key, standing):
		return fmt.Errorf("%q is the name of a post or spare, which must mean that one even to a node that is cut off: choose another call sign", value)
	case d.isOfUnlisted(key):
		return fmt.Errorf("%q is the call sign of a tablet that this post's roster.key lacks", value)
	case slices.ContainsFunc(d.byTeam[key], func(e *listing) bool { return e != own && !standing.HasLeft(&e.Member) }):
		return fmt.Errorf("%q is a team, so an order to that would sound on others too", value)
	}
	for _, other := range d.bySign[key] {
		switch {
		case other == own || standing.HasLeft(&other.Member):
		case d.changes.values[RosterSubject(other.Name, CallSignField)] != "":
			return fmt.Errorf("%q is the call sign of the tablet %q: give that another first", value, other.Name)
		case !d.changes.Crew(other.enrolled).OffDuty:
			return fmt.Errorf("%q is on duty: set it off duty, or give it another call sign, first", other.Name)
		}
	}
	return CheckName(value)
}

// isOfAPost is true of an enrolled name that `site revoke` takes as it is at any node, since a lost post is revoked just when none is heard.
func (d *Directory) isOfAPost(key string, standing Standings) bool {
	enrolled := d.byName[key]
	return len(enrolled) > 0 && standing.IsAppointed(&enrolled[len(enrolled)-1].Member)
}

func checkEnding(name string) error {
	if strings.HasSuffix(AddressKey(name), "-"+AddressKey(Former)) || strings.HasSuffix(name, "]") {
		return fmt.Errorf("a name cannot end as %q does, since that is how tablets that have shared a call sign are told apart", name)
	}
	return nil
}

// checkTeams lets a member join any team that exists, since a roster may name one after a tablet.
func (d *Directory) checkTeams(own *listing, value string, standing Standings) error {
	teams, err := CleanTeams(value)
	for _, team := range (Member{Teams: teams}).TeamNames() {
		if len(d.byTeam[AddressKey(team)]) > 0 {
			continue
		} else if err := checkEnding(team); err != nil {
			return err
		}
		for _, other := range d.called(team, standing.HasLeft) {
			if other != own {
				return fmt.Errorf("%q is a name of the tablet %q, so it cannot be a team's", team, other.Name)
			}
		}
	}
	return err
}

func (d *Directory) checkObserver(m *Member, standing Standings) error {
	if standing.IsAppointed(m) {
		return fmt.Errorf("%q is a post or spare, which must be current to take over, so it cannot be an observer", m.Name)
	} else if all := d.Observers(nil, standing); len(all) == MaxObservers && !slices.Contains(all, m.ID) {
		return fmt.Errorf("the site has %d observers already, which is the most", MaxObservers)
	}
	return nil
}
