package places

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/base/sheet"
	"tidecast/internal/base/site"
)

const (
	// mostColumns bounds the work of finding what each is for.
	mostColumns = 1000
	// agreeMetres allows for one of a row's two positions having been rounded.
	agreeMetres = 30
)

// bareSeconds is the mark in 51°30'45"N, pasted where CSV would have it doubled.
var bareSeconds = regexp.MustCompile(`(\d)"( ?[NSEW])`)

func isHeader(cells []string) bool {
	var lat, lon bool
	var others []string
	for _, cell := range cells[:min(len(cells), mostColumns)] {
		m := meaningOf(cell, false)
		if lat && lon || !m.lat && !m.lon {
			others = append(others, cell)
		}
		lat, lon = lat || m.lat, lon || m.lon
	}
	// A column headed "Location" may hold the names, if others hold the positions.
	return lat && lon && (headed(others, nameHeadings) != nil || len(cells) > 2 && headed(cells, nameHeadings) != nil)
}

func readTable(text string) (*table, error) {
	s := sheet.Find(bareSeconds.ReplaceAllString(text, "$1″$2"), isHeader)
	if s == nil {
		return nil, fmt.Errorf("none of the first %d rows has the headings name, latitude and longitude: add them, and save as CSV UTF-8, GPX, KML or GeoJSON", sheet.MaxHeadingRow)
	}
	if len(s.Header) > mostColumns {
		return nil, fmt.Errorf("it has more than %d columns; delete those that are not names or positions", mostColumns)
	}
	t := &table{header: slices.Clone(s.Header), used: map[int]bool{}}
	for {
		cells, err := s.Next()
		switch {
		case errors.Is(err, io.EOF):
			return t, nil
		case err != nil:
			return nil, err
		case t.rows == nil && t.takeSubheadings(cells):
		case len(t.rows) == mostRows:
			return nil, fmt.Errorf("row %d: a file holds at most %d places", s.Row, Max)
		default:
			t.rows = append(t.rows, row{s.Row, cells})
		}
	}
}

// takeSubheadings adds a second row of headings, such as "Deg, Min, Sec" under "Latitude", to the first.
func (t *table) takeSubheadings(cells []string) bool {
	if strings.ContainsAny(strings.Join(cells, ""), "0123456789") ||
		!slices.ContainsFunc(cells, func(cell string) bool { m := meaningOf(cell, false); return m.bare && m.part == minutes }) {
		return false
	}
	for column, cell := range cells {
		t.header[column] = strings.TrimSpace(t.header[column] + " " + cell)
	}
	return true
}

func readCSV(text string, l *list) error {
	t, err := readTable(text)
	if err != nil || t.rows == nil {
		return err
	}
	sources, err := t.sources()
	if err != nil {
		return err
	}
	name, err := t.nameColumn()
	if err != nil {
		return err
	}
	datums := t.datumColumns()
	for _, r := range t.rows {
		where := fmt.Sprint("row ", r.number)
		at, err := r.position(sources)
		for _, column := range datums {
			err = errors.Join(err, checkDatum(r.cells[column]))
		}
		if errors.Is(err, errShape) {
			l.passOver(r.cells[name])
		} else if err != nil {
			return fmt.Errorf("%s (%.64q): %w", where, r.cells[name], err)
		} else if err := l.add(where, r.cells[name], r.cells, at); err != nil {
			return err
		}
	}
	l.notes = append(l.notes, t.account(sources, name))
	return nil
}

func (t *table) nameColumn() (int, error) {
	free := slices.Clone(t.header)
	for column := range t.used {
		free[column] = ""
	}
	switch names := headed(free, nameHeadings); len(names) {
	case 0:
		return 0, errors.New(`no column is headed "name"`)
	case 1:
		t.used[names[0]] = true
		return names[0], nil
	default:
		return 0, fmt.Errorf("two columns are headed %s and %s; rename one", t.title(names[0]), t.title(names[1]))
	}
}

// datumColumns leaves out dates, which many languages head "Datum".
func (t *table) datumColumns() (columns []int) {
	for column, heading := range t.header {
		if datumHeading.MatchString(site.FolderName(heading)) && !t.all(column, date) {
			columns, t.used[column] = append(columns, column), true
		}
	}
	return columns
}

func (r row) position(sources []source) (position, error) {
	filled := slices.DeleteFunc(slices.Clone(sources), func(s source) bool {
		return !slices.ContainsFunc(s.columns, func(column int) bool { return r.cells[column] != "" })
	})
	if len(filled) == 0 {
		return position{}, errors.New("it has no position; fill it in, or delete the row")
	}
	at, err := filled[0].read(r.cells)
	for _, s := range filled[1:] {
		other, otherErr := s.read(r.cells)
		if metres := at.metresTo(other); err == nil && otherErr == nil && metres > agreeMetres {
			return at, fmt.Errorf("its positions under %s and under %s are %.0f m apart; correct or delete one", filled[0].title, s.title, metres)
		}
	}
	return at, err
}

// account says what was made of every column, so that none is ignored in silence.
func (t *table) account(sources []source, name int) string {
	var read, unused []string
	for _, s := range sources {
		for _, column := range s.columns {
			read = append(read, t.title(column))
		}
	}
	for column := range t.header {
		if !t.used[column] && t.filled(column) != nil {
			unused = append(unused, t.title(column))
		}
	}
	text := fmt.Sprintf("Names are from %s, and positions from %s.", t.title(name), strings.Join(read, ", "))
	if unused != nil {
		text += fmt.Sprintf(" Not used: %s.", strings.Join(unused, ", "))
	}
	return text
}
