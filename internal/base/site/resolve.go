package site

import (
	"fmt"
	"slices"
	"strings"
)

// A name means one member or is refused, and whatever Show writes means the member that it was written for. See journal/one-directory-of-names.md.

// called lists the members, teams apart, that a name means. A call sign hides an enrolled name, even if its holder has left or is not listed.
func (d *Directory) called(name string, hasLeft func(*Member) bool) (meant []*listing) {
	key := AddressKey(name)
	holders := d.bySign[key]
	if enrolled, isShown := CutShown(name, d.isPlain); isShown {
		holders = d.byName[AddressKey(enrolled)]
	} else if len(holders) == 0 && d.changes.taken[key] == 0 {
		holders = d.byName[key]
	}
	for _, e := range holders {
		if !hasLeft(&e.Member) {
			meant = append(meant, e)
		}
	}
	return meant
}

func (d *Directory) isPlain(name string) bool {
	return d.Knows(name) || len(d.byTeam[AddressKey(name)]) > 0
}

// isOfUnlisted reports that a member which the directory lacks may have that call sign.
func (d *Directory) isOfUnlisted(key string) bool {
	return d.LacksMembers && d.changes.taken[key] > len(d.bySign[key])
}

// Resolve finds the one member in good standing that a name means.
func (d *Directory) Resolve(name string, hasLeft func(*Member) bool) (Crew, error) {
	switch meant := d.called(name, hasLeft); {
	case len(meant) == 1:
		return d.changes.Crew(meant[0].enrolled), nil
	case len(meant) > 1:
		return Crew{}, errSeveral(meant)
	case len(d.byTeam[AddressKey(name)]) > 0 && !d.Knows(name):
		return Crew{}, fmt.Errorf("%q is a team: name one tablet", name)
	}
	return Crew{}, d.whyNobodyIs(name, hasLeft)
}

// errSeveral is for a call sign that each side of a split has given out.
func errSeveral(meant []*listing) error {
	return fmt.Errorf("several tablets have that call sign: write %s", eitherOf(meant))
}

// AsEnrolled is for what outlasts a shift. It gives the enrolled name that was meant, and refuses one that is, or may be, another member's call sign.
func (d *Directory) AsEnrolled(name string) (string, error) {
	if enrolled, isShown := CutShown(name, d.Knows); isShown {
		return enrolled, nil
	}
	key := AddressKey(name)
	meant := slices.Clone(d.byName[key])
	for _, e := range d.bySign[key] {
		meant = including(meant, e)
	}
	switch {
	case len(meant) > len(d.byName[key]):
		return "", fmt.Errorf("%q is a call sign, and those pass from tablet to tablet. Add the enrolled name in brackets: %s", name, eitherOf(meant))
	case d.changes.taken[key] > len(d.bySign[key]):
		return "", fmt.Errorf("%q is the call sign of a tablet that this roster lacks. For the one that was enrolled under that name, write %q", name, Exactly(name))
	case d.changes.Unsure && d.changes.HasCallSigns() && len(meant) > 0:
		return "", fmt.Errorf("the node may have missed a change of call sign. For the tablet that was enrolled under that name, write %q", Exactly(name))
	}
	return name, nil
}

func eitherOf(meant []*listing) string {
	var forms []string
	for _, e := range meant {
		forms = append(forms, fmt.Sprintf("%q", e.CallSign+" "+Exactly(e.Name)))
	}
	return strings.Join(forms, " or ")
}

// Yielding lists the members in good standing that were given a call sign, and are off duty. They must give it up before another can have it.
func (d *Directory) Yielding(sign string, hasLeft func(*Member) bool) (all []Member) {
	for _, e := range d.bySign[AddressKey(sign)] {
		if d.changes.values[RosterSubject(e.Name, CallSignField)] != "" && d.changes.Crew(e.enrolled).OffDuty && !hasLeft(&e.Member) {
			all = append(all, e.enrolled)
		}
	}
	return all
}

// Doubt says why an order to those names may not reach the crews that its sender has in mind. It is mostly empty.
func (d *Directory) Doubt(names []string, hasLeft func(*Member) bool) (doubt string) {
	for _, name := range names {
		switch meant := d.called(name, hasLeft); {
		case len(meant) == 1 && d.changes.Crew(meant[0].enrolled).OffDuty:
			return fmt.Sprintf("%q is off duty", Show(meant[0].CallSign, meant[0].Name))
		case d.LacksMembers && len(d.byTeam[AddressKey(name)]) > 0:
			doubt = "it also sounds on every tablet that this post's roster.key lacks, since their teams are unknown"
		}
	}
	return doubt
}
