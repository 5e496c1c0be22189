// Package sheet reads tables as spreadsheets save them.
package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidecast/internal/base/site"
)

// The limits of a file.
const (
	MaxBytes      = 32 << 20
	MaxCells      = 4_000_000
	MaxHeadingRow = 1000
)

const separators = "\t;,|"

// Text reads a whole file, and gives it line feeds. what names the file in an error.
func Text(file io.Reader, what string) (string, error) {
	raw, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder())), MaxBytes+1))
	if err != nil {
		return "", err
	}
	if len(raw) > MaxBytes {
		return "", fmt.Errorf("%s is longer than %d MiB", what, MaxBytes>>20)
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(raw))
	cells := strings.Count(text, "\n")
	for _, separator := range separators {
		cells += strings.Count(text, string(separator))
	}
	if cells > MaxCells {
		return "", fmt.Errorf("%s has more than %d cells; delete its empty rows and other columns", what, MaxCells)
	}
	return text, nil
}

// Explain adds the likely cause to an error that came of reading a text which was not UTF-8. Which
// encoding it was cannot be told, so none is guessed.
func Explain(err error, text string) error {
	at := strings.IndexAny(text, "\ufffd\x00")
	if err == nil || at < 0 {
		return err
	}
	return fmt.Errorf("%w\nline %d is not UTF-8 text: in Excel, use Save As and choose \"CSV UTF-8\"", err, 1+strings.Count(text[:at], "\n"))
}

// Sheet is a table that has been read as far as its header. Its cells are cleaned as names are.
type Sheet struct {
	Header []string
	Row    int // as the spreadsheet numbers the last one read

	reader  *csv.Reader
	wrapped int // line breaks inside cells so far, which start no row
}

// Find reads up to the first row that isHeader, or returns nil.
func Find(text string, isHeader func(cells []string) bool) (best *Sheet) {
	// The separator is the one that gives the header the most columns. A lone column has no
	// separator; trying tabs first then keeps a comma or a semicolon inside its cells.
	for _, separator := range separators {
		if s := findWith(separator, text, isHeader); s != nil && (best == nil || len(s.Header) > len(best.Header)) {
			best = s
		}
	}
	return best
}

func findWith(separator rune, text string, isHeader func([]string) bool) *Sheet {
	s := &Sheet{reader: csv.NewReader(strings.NewReader(text))}
	s.reader.Comma, s.reader.FieldsPerRecord = separator, -1
	s.reader.TrimLeadingSpace = separator != '\t'
	for range MaxHeadingRow {
		cells, err := s.read()
		if errors.Is(err, io.EOF) {
			break
		}
		// A title that does not parse is no header, and nothing else is wanted of it.
		if isHeader(cells) {
			s.Header = cells
			return s
		}
	}
	return nil
}

func (s *Sheet) read() ([]string, error) {
	cells, err := s.reader.Read()
	if parse, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, fmt.Errorf("row %d: %w", parse.StartLine-s.wrapped, parse.Err)
	} else if err != nil {
		return nil, err
	}
	line, _ := s.reader.FieldPos(0)
	s.Row = line - s.wrapped
	for n, cell := range cells {
		s.wrapped += strings.Count(cell, "\n")
		cells[n] = site.CleanName(cell)
	}
	return cells, nil
}

// Next returns a cell for each of the header's, or io.EOF. It passes over blank rows and repeats of the header.
func (s *Sheet) Next() ([]string, error) {
	for {
		switch cells, err := s.read(); {
		case err != nil:
			return nil, err
		case blank(cells) || slices.Equal(cells, s.Header):
		case len(cells) > len(s.Header) && !blank(cells[len(s.Header):]):
			return nil, fmt.Errorf("row %d: it has more cells than the header; put quotes around a cell that holds %q", s.Row, s.reader.Comma)
		default:
			return append(cells, make([]string, max(len(s.Header)-len(cells), 0))...), nil
		}
	}
}

func blank(cells []string) bool { return strings.Join(cells, "") == "" }
