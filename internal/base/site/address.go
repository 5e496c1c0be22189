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
	return NameKey(wholeNumber.ReplaceAllString(width.Fold.String(name), "$1"))
}

// Addressed returns the members that have any of some names as their call sign or team. A name that is nobody's call sign may be the one that a member was enrolled under.
// It passes over those that have left.
// A name that means nobody is an error, since somebody would wait for an order that was never sent to them.
func Addressed(names []string, members []Crew, hasLeft func(*Member) bool) (ids []ID, anyTeam bool, _ error) {
	known, meant := map[string]string{}, map[string][]ID{}
	isTeam := map[string]bool{}
	add := func(m *Member, name string, asTeam bool) {
		key := AddressKey(name)
		if known[key], isTeam[key] = name, isTeam[key] || asTeam; !hasLeft(m) {
			meant[key] = append(meant[key], m.ID)
		}
	}
	for _, m := range members {
		add(&m.Member, m.CallSign, false)
	}
	for _, m := range members {
		if m.CallSign != m.Name && len(meant[AddressKey(m.Name)]) == 0 {
			add(&m.Member, m.Name, false)
		}
	}
	for _, m := range members {
		for _, team := range m.TeamNames() {
			add(&m.Member, team, true)
		}
	}
	for _, name := range names {
		switch key := AddressKey(name); {
		case len(meant[key]) > 0:
			ids, anyTeam = append(ids, meant[key]...), anyTeam || isTeam[key]
		case isTeam[key]:
			return nil, false, fmt.Errorf("nobody is left in the team %q", known[key])
		case known[key] != "":
			return nil, false, fmt.Errorf("%q is revoked", known[key])
		default:
			return nil, false, fmt.Errorf("no crew or team is called %q; the nearest are %s", name, nearest(key, known, meant))
		}
	}
	return ids, anyTeam, nil
}

// nearest goes by how much of each name's two ends is the same, which one slip of the finger leaves alone.
func nearest(key string, known map[string]string, meant map[string][]ID) string {
	const most = 3
	var keys []string
	unlike := map[string]int{}
	for other := range meant {
		shorter, start, end := min(len(key), len(other)), 0, 0
		for ; start < shorter && key[start] == other[start]; start++ {
		}
		for ; start+end < shorter && key[len(key)-1-end] == other[len(other)-1-end]; end++ {
		}
		keys, unlike[other] = append(keys, other), len(key)+len(other)-3*(start+end)
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(unlike[a]-unlike[b], cmp.Compare(a, b)) })
	keys = keys[:min(len(keys), most)]
	for i, other := range keys {
		keys[i] = fmt.Sprintf("%q", known[other])
	}
	return strings.Join(keys, ", ")
}
