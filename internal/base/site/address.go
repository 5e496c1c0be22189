package site

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/width"
)

// MaxTeams is the most bytes that the names of one member's teams take.
const MaxTeams = 255

// CleanTeams reads a cell that names teams, with commas or semicolons between them. A dash or the like is no team.
func CleanTeams(typed string) (string, error) {
	var teams []string
	for _, team := range strings.FieldsFunc(typed, func(r rune) bool { return strings.ContainsRune(",;\n，；、،", r) }) {
		if team = CleanName(team); FolderName(team) == "" && !strings.ContainsRune(team, '\ufffd') {
			continue
		} else if err := CheckName(team); err != nil {
			return "", err
		}
		teams = append(teams, team)
	}
	all := strings.Join(teams, teamGap)
	if len(all) > MaxTeams {
		return "", fmt.Errorf("the teams %.80q are longer than %d bytes", all, MaxTeams)
	}
	return all, nil
}

const teamGap = ", "

// TeamNames has each of the member's Teams.
func (m Member) TeamNames() []string {
	if m.Teams == "" {
		return nil
	}
	return strings.Split(m.Teams, teamGap)
}

var wholeNumber = regexp.MustCompile(`^(\d+)\.0+$`)

// AddressKey is NameKey, and is also the same for a team's number as a spreadsheet may save it, or as a Japanese keyboard types it.
func AddressKey(name string) string {
	if name = width.Fold.String(name); strings.HasSuffix(name, "0") && strings.Contains(name, ".") {
		name = wholeNumber.ReplaceAllString(name, "$1")
	}
	return NameKey(name)
}

// Addressed returns the members that have any of some names as their call sign or team. A name that is nobody's call sign may be the one that a member was enrolled under.
// It passes over those that have left.
// A name that means nobody is an error, since somebody would wait for an order that was never sent to them. So is a call sign that several have.
func (d *Directory) Addressed(names []string, hasLeft func(*Member) bool) (ids []ID, anyTeam bool, _ error) {
	for _, name := range names {
		key, before := AddressKey(name), len(ids)
		if meant := d.called(name, hasLeft); len(meant) > 1 {
			return nil, false, errSeveral(meant)
		} else if len(meant) == 1 {
			ids = append(ids, meant[0].ID)
		}
		if _, isShown := CutShown(name, d.Knows); isShown && len(ids) > before {
			continue
		}
		for _, e := range d.byTeam[key] {
			if !hasLeft(&e.Member) {
				ids = append(ids, e.ID)
			}
		}
		if anyTeam = anyTeam || len(d.byTeam[key]) > 0; len(ids) == before {
			return nil, false, d.whyNobodyIs(name, hasLeft)
		}
	}
	return ids, anyTeam, nil
}

func (d *Directory) whyNobodyIs(name string, hasLeft func(*Member) bool) error {
	enrolled, isShown := CutShown(name, d.isPlain)
	key := AddressKey(cmp.Or(enrolled, name))
	switch {
	case isShown && len(d.byName[key]) == 0:
		return fmt.Errorf("no tablet was enrolled as %q", enrolled)
	case !isShown && d.isOfUnlisted(key):
		return fmt.Errorf("%q is the call sign of a tablet that was enrolled later", name)
	case len(d.byTeam[key]) > 0:
		return fmt.Errorf("nobody is left in the team %q", d.spelling(key))
	case !isShown && slices.ContainsFunc(d.byName[key], func(e *listing) bool { return !hasLeft(&e.Member) }):
		return fmt.Errorf("the tablet with the call sign %q is revoked. For the one that was enrolled under that name, write %s", name, eitherOf(d.byName[key]))
	case len(d.bySign[key])+len(d.byName[key]) > 0:
		return fmt.Errorf("%q is revoked", d.spelling(key))
	}
	return fmt.Errorf("no crew or team is called %q; the nearest are %s", name, d.nearest(key, hasLeft))
}

// spelling takes a key that some member has.
func (d *Directory) spelling(key string) string {
	switch {
	case len(d.byTeam[key]) > 0:
		e := d.byTeam[key][0]
		return e.TeamNames()[slices.Index(e.teamKeys, key)]
	case len(d.bySign[key]) > 0:
		return d.bySign[key][0].CallSign
	}
	return d.byName[key][0].Name
}

// nearest goes by how much of each name's two ends is the same, which one slip of the finger leaves alone.
func (d *Directory) nearest(key string, hasLeft func(*Member) bool) string {
	const most = 3
	var keys []string
	isNearer := func(a, b string) int { return cmp.Or(unlikeness(key, a)-unlikeness(key, b), cmp.Compare(a, b)) }
	for _, all := range []holders{d.bySign, d.byName, d.byTeam} {
		for other, holders := range all {
			if len(keys) == most && isNearer(other, keys[most-1]) >= 0 || !slices.ContainsFunc(holders, func(e *listing) bool { return !hasLeft(&e.Member) }) {
				continue
			}
			if at, isKnown := slices.BinarySearchFunc(keys, other, isNearer); !isKnown {
				keys = slices.Insert(keys, at, other)[:min(len(keys)+1, most)]
			}
		}
	}
	for i, other := range keys {
		keys[i] = fmt.Sprintf("%q", d.spelling(other))
	}
	return strings.Join(keys, ", ")
}

func unlikeness(a, b string) int {
	shorter, start, end := min(len(a), len(b)), 0, 0
	for ; start < shorter && a[start] == b[start]; start++ {
	}
	for ; start+end < shorter && a[len(a)-1-end] == b[len(b)-1-end]; end++ {
	}
	return len(a) + len(b) - 3*(start+end)
}
