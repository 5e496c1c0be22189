package enrol

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidecast/internal/base/site"
)

// The limits of a roster file.
const (
	maxSheet      = 32 << 20 // bytes
	maxCells      = 4_000_000
	maxHeadingRow = 1000

	separators = "\t;,|"
)

// A tablet that does not exist would keep a recovering post waiting for its answer.
var totalRow = regexp.MustCompile(`^(grand-|sub-?)?totals?(-\d+)?$`)

// ReadNames returns the tablets' names from a spreadsheet saved as CSV: the cells below the one
// that says heading. Other columns, blank rows and anything above the heading are ignored.
func ReadNames(file io.Reader, heading string) ([]string, error) {
	raw, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder())), maxSheet+1))
	if err != nil {
		return nil, err
	}
	if len(raw) > maxSheet {
		return nil, fmt.Errorf("the roster is longer than %d MiB", maxSheet>>20)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(raw))
	cells := strings.Count(text, "\n")
	for _, separator := range separators {
		cells += strings.Count(text, string(separator))
	}
	if cells > maxCells {
		return nil, fmt.Errorf("the roster has more than %d cells; delete its empty rows and other columns", maxCells)
	}

	// The separator is the one that gives the heading the most columns. A lone column has no
	// separator; trying tabs first then keeps a comma or a semicolon inside its name.
	var best *sheet
	for _, separator := range separators {
		if s := findHeading(text, separator, heading); s != nil && (best == nil || len(s.header) > len(best.header)) {
			best = s
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no column is headed %q in the first %d rows: add that heading, or pass --column, and save as CSV UTF-8", heading, maxHeadingRow)
	}
	return best.names()
}

// sheet is a table that has been read as far as its header.
type sheet struct {
	reader  *csv.Reader
	header  []string
	column  int
	row     int // as the spreadsheet numbers the last one read
	wrapped int // line breaks inside cells so far, which start no row
}

func findHeading(text string, separator rune, heading string) *sheet {
	s := &sheet{reader: csv.NewReader(strings.NewReader(text))}
	s.reader.Comma, s.reader.FieldsPerRecord = separator, -1
	s.reader.TrimLeadingSpace = separator != '\t'
	heading = site.CleanName(heading)
	for range maxHeadingRow {
		cells, err := s.next()
		if errors.Is(err, io.EOF) {
			break
		}
		// A title that does not parse is no header, and nothing else is wanted of it.
		if s.column = slices.IndexFunc(cells, func(cell string) bool { return strings.EqualFold(cell, heading) }); s.column >= 0 {
			s.header = cells
			return s
		}
	}
	return nil
}

func (s *sheet) next() ([]string, error) {
	cells, err := s.reader.Read()
	if parse, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, fmt.Errorf("row %d: %w", parse.StartLine-s.wrapped, parse.Err)
	} else if err != nil {
		return nil, err
	}
	line, _ := s.reader.FieldPos(0)
	s.row = line - s.wrapped
	for n, cell := range cells {
		s.wrapped += strings.Count(cell, "\n")
		cells[n] = site.CleanName(cell)
	}
	return cells, nil
}

func (s *sheet) names() ([]string, error) {
	if slices.ContainsFunc(s.header[s.column+1:], func(cell string) bool { return strings.EqualFold(cell, s.header[s.column]) }) {
		return nil, fmt.Errorf("row %d: two columns are headed %q", s.row, s.header[s.column])
	}
	var names []string
	rows := map[string]int{}
	for {
		cells, err := s.next()
		switch {
		case errors.Is(err, io.EOF) && len(names) == 0:
			return nil, fmt.Errorf("there are no names below the heading %q", s.header[s.column])
		case errors.Is(err, io.EOF):
			return names, nil
		case err != nil:
			return nil, err
		case blank(cells) || slices.Equal(cells, s.header):
			continue
		}
		if len(names) == site.MaxMembers {
			return nil, fmt.Errorf("row %d: a site has at most %d members", s.row, site.MaxMembers)
		}
		name, err := s.nameIn(cells)
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", s.row, err)
		}
		if earlier, clash := rows[site.FolderName(name)]; clash {
			return nil, fmt.Errorf("row %d: %q repeats row %d (names must differ in more than case and punctuation)", s.row, name, earlier)
		}
		rows[site.FolderName(name)] = s.row
		names = append(names, name)
	}
}

func (s *sheet) nameIn(cells []string) (string, error) {
	switch {
	case len(cells) > len(s.header) && !blank(cells[len(s.header):]):
		return "", fmt.Errorf("it has more cells than the header; put quotes around a cell that holds %q", s.reader.Comma)
	case s.column >= len(cells) || cells[s.column] == "":
		return "", errors.New("it has no name")
	case totalRow.MatchString(site.FolderName(cells[s.column])):
		return "", fmt.Errorf("%q looks like a total, not a tablet; delete the row", cells[s.column])
	case site.FolderName(cells[s.column]) == site.PostName:
		return "", fmt.Errorf("%q is the post's name; list only the tablets", cells[s.column])
	}
	return cells[s.column], site.CheckName(cells[s.column])
}

func blank(cells []string) bool { return strings.Join(cells, "") == "" }
