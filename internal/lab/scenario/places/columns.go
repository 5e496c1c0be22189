package places

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/base/site"
)

// table is a whole sheet. What some columns are for shows only in what they hold.
type table struct {
	header []string
	rows   []row
	used   map[int]bool // columns
}

type row struct {
	number int
	cells  []string
}

// filled lists a column's cells that are not empty.
func (t *table) filled(column int) (cells []string) {
	for _, r := range t.rows {
		if r.cells[column] != "" {
			cells = append(cells, r.cells[column])
		}
	}
	return cells
}

// all reports that a column holds something, and nothing but what matches.
func (t *table) all(column int, pattern *regexp.Regexp) bool {
	cells := t.filled(column)
	return cells != nil && !slices.ContainsFunc(cells, func(cell string) bool { return !pattern.MatchString(respell(cell)) })
}

func (t *table) title(column int) string {
	if t.header[column] == "" {
		return fmt.Sprint("column ", column+1)
	}
	return fmt.Sprintf("%.64q", t.header[column])
}

// source is one way in which a table gives positions. A file may have several, which must then agree.
type source struct {
	title   string
	columns []int
	read    func(cells []string) (position, error)
}

const absent = -1

var partNames = [...]string{minutes: "minutes", seconds: "seconds"}

// angleColumns are those that make up a latitude or a longitude.
type angleColumns struct {
	axis
	at   [parts]int
	side string
}

func newAngleColumns(a axis) *angleColumns {
	return &angleColumns{axis: a, at: [parts]int{absent, absent, absent, absent}}
}

func (a *angleColumns) columns() []int {
	return slices.DeleteFunc(slices.Clone(a.at[:]), func(column int) bool { return column == absent })
}

// text joins the parts as they would be typed in one cell.
func (a *angleColumns) text(cells []string) string {
	var typed [parts]string
	for p, column := range a.at {
		if column != absent {
			typed[p] = cells[column]
		}
	}
	if typed[degrees] == "" {
		return ""
	}
	if typed[seconds] != "" {
		typed[minutes] = cmp.Or(typed[minutes], "0")
	}
	side := respell(typed[hemisphere])
	if side == "" && a.side == a.negative {
		side = a.side
	}
	text := respell(site.CleanName(strings.Join(typed[:hemisphere], " ")))
	if side == a.negative || side == "-" {
		// "-2.6 W" can only mean west.
		return "-" + strings.Trim(text, "-"+a.negative)
	}
	return strings.TrimSpace(side + " " + strings.TrimSuffix(text, side))
}

var (
	number      = regexp.MustCompile(`^-?\d+([.,]\d+)?[°'" ]*[NSEW]?$`)
	wholeNumber = regexp.MustCompile(`^[NSEW+-]? ?\d+([.,]0+)?[°' ]*$`)
	unsigned    = regexp.MustCompile(`^\d[^NSEW]*$`)
	date        = regexp.MustCompile(`^\d+[-./ ]+\w+[-./ ]+\d`)
	sides       = map[axis]*regexp.Regexp{latitude: regexp.MustCompile(`^[NS]$`), longitude: regexp.MustCompile(`^[EW]$`)}
)

// sources finds the columns that give positions.
func (t *table) sources() (found []source, err error) {
	meanings := make([]meaning, len(t.header))
	for column, heading := range t.header {
		m := meaningOf(heading, column > 0 && meanings[column-1].part == minutes)
		if m.part == hemisphere && !m.bare && strings.ContainsAny(strings.Join(t.filled(column), ""), "23456789") {
			m.part = degrees // as under "Latitude (N/S)"
		}
		meanings[column] = m
	}
	lat, latErr := t.angle(latitude, meanings, func(m meaning) bool { return m.lat && !m.lon })
	lon, lonErr := t.angle(longitude, meanings, func(m meaning) bool { return m.lon && !m.lat })
	if err := cmp.Or(latErr, lonErr); err != nil {
		return nil, err
	}
	if lat.at[degrees] != absent && lon.at[degrees] != absent {
		columns := append(lat.columns(), lon.columns()...)
		for _, column := range columns {
			t.used[column] = true
		}
		if err := cmp.Or(t.complete(lat), t.complete(lon), t.matches(lat, lon), t.matches(lon, lat)); err != nil {
			return nil, err
		}
		found = append(found, source{
			t.title(lat.at[degrees]) + " and " + t.title(lon.at[degrees]), append(lat.columns(), lon.columns()...),
			func(cells []string) (position, error) { return parsePosition(lat.text(cells), lon.text(cells)) },
		})
	}
	var unread []source
	for column, m := range meanings {
		if !m.lat || !m.lon {
			continue
		}
		s := source{t.title(column), []int{column}, func(cells []string) (position, error) { return parsePair(cells[column], m.lonFirst) }}
		if slices.ContainsFunc(t.rows, func(r row) bool { at, err := s.read(r.cells); return err == nil && at.valid() && !at.whole() }) {
			found, t.used[column] = append(found, s), true
		} else {
			unread = append(unread, s)
		}
	}
	if found == nil && unread != nil { // its first row will say what is wrong
		found, t.used[unread[len(unread)-1].columns[0]] = unread[len(unread)-1:], true
	}
	if found == nil {
		return nil, errors.New("no columns hold latitudes and longitudes in degrees; export the positions in WGS 84 (EPSG:4326)")
	}
	for _, s := range found {
		if err := t.doubt(s, meanings); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// angle gathers the columns whose headings are of one axis.
func (t *table) angle(a axis, meanings []meaning, ofAxis func(meaning) bool) (*angleColumns, error) {
	found, last := newAngleColumns(a), absent
	named := slices.ContainsFunc(meanings, func(m meaning) bool { return ofAxis(m) && !m.loose && m.part == degrees })
	for column, m := range meanings {
		switch {
		case (m.bare || ofAxis(m) && m.loose && m.part != degrees) && last != absent && last == column-1:
			if m.part == hemisphere && !t.all(column, sides[a]) || found.at[m.part] != absent ||
				m.part != hemisphere && !t.all(last, wholeNumber) {
				continue // a bearing, a time in minutes or an error in metres
			}
		case !ofAxis(m), m.loose && (m.part != degrees || !t.holdsAngles(column, a) || named && !t.nearly(column, a, meanings, ofAxis)):
			continue
		case found.at[m.part] != absent:
			return nil, fmt.Errorf("both %s and %s may give the %s; delete or rename one", t.title(found.at[m.part]), t.title(column), a.name)
		}
		found.at[m.part], found.side, last = column, cmp.Or(found.side, m.side), column
	}
	return found, nil
}

// holdsAngles tells "Start latitude" from "Long description", and degrees from metres.
func (t *table) holdsAngles(column int, a axis) bool {
	return slices.ContainsFunc(t.filled(column), func(cell string) bool {
		value, err := a.parse(cell)
		return err == nil && (position{lon: value}).valid()
	})
}

// nearly reports that a loosely headed column, such as "New lat" or "Y", differs from the plainly headed one
// by no more than a site is wide. It is then a rival, and not an error in metres or a copy.
func (t *table) nearly(column int, a axis, meanings []meaning, ofAxis func(meaning) bool) bool {
	const same, siteWide = 1e-4, 2 // degrees
	plain := slices.IndexFunc(meanings, func(m meaning) bool { return ofAxis(m) && !m.loose && m.part == degrees })
	return slices.ContainsFunc(t.rows, func(r row) bool {
		one, oneErr := a.parse(r.cells[column])
		other, otherErr := a.parse(r.cells[plain])
		apart := max(one-other, other-one)
		return oneErr == nil && otherErr == nil && apart > same && apart < siteWide && !wholeNumber.MatchString(r.cells[plain])
	})
}

// complete takes in the columns with no heading that carry an angle on, as under a merged cell. It
// refuses a table in which a column that it does not understand may do so.
func (t *table) complete(a *angleColumns) error {
	last := slices.Max(a.columns())
	for p := minutes; p <= seconds; p++ {
		before := a.at[p-1]
		if a.at[p] != absent || before == absent || last+1 == len(t.header) || t.used[last+1] || !t.all(before, wholeNumber) || !t.all(last+1, number) {
			continue
		}
		if last++; t.header[last] != "" {
			return fmt.Errorf("%s holds whole numbers, and %s may carry them on: head it %q, or move it away",
				t.title(before), t.title(last), a.name+" "+partNames[p])
		}
		a.at[p], t.used[last] = last, true
	}
	if a.side == a.negative && !t.all(a.at[degrees], unsigned) && slices.ContainsFunc(t.filled(a.at[degrees]), unsigned.MatchString) {
		return fmt.Errorf("only some angles under %s have a sign or a letter; give each one its %s or %s", t.title(a.at[degrees]), a.positive, a.negative)
	}
	if a.at[hemisphere] != absent || !t.all(a.at[degrees], unsigned) {
		return nil
	}
	for column := range t.header {
		beside := column == last+1 || column == a.at[degrees]-1
		if beside && !t.used[column] && t.all(column, sides[a.axis]) && (t.header[column] == "" || meaningOf(t.header[column], false).part == hemisphere) {
			a.at[hemisphere], t.used[column] = column, true
			break
		}
	}
	return nil
}

// matches refuses an angle that stops at a whole number where the other goes on. A part that is its own has then
// been missed, or been given to the other, as under "Lat, Lon, Min, Min".
func (t *table) matches(a, other *angleColumns) error {
	for p := minutes; p <= seconds; p++ {
		if before := a.at[p-1]; a.at[p] == absent && other.at[p] != absent && before != absent && t.all(before, wholeNumber) {
			return fmt.Errorf("the %s has %s, and the %s has none: head their columns \"latitude %[2]s\" and \"longitude %[2]s\"", other.name, partNames[p], a.name)
		}
	}
	return nil
}
