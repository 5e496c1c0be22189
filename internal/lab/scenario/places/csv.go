package places

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidecast/internal/base/sheet"
	"tidecast/internal/base/site"
)

// The headings of each column, folded, and the likeliest first.
var (
	nameHeadings = headings(`name`, `title|label`, `call-?sign`, `.+-name`, `place|tablet|unit|site|station|location`, `id`)
	latHeadings  = headings(`(gps-)?lat(itude)?`+unit, `y`)
	lonHeadings  = headings(`(gps-)?(lon|long|lng|longitude)`+unit, `x`)
)

const unit = `(-(dd|deg|degrees|decimal|wgs-?84))*`

func headings(patterns ...string) (all []*regexp.Regexp) {
	for _, pattern := range patterns {
		all = append(all, regexp.MustCompile("^("+pattern+")$"))
	}
	return all
}

// headed lists the cells that have the likeliest heading that any has.
func headed(cells []string, headings []*regexp.Regexp) (columns []int) {
	for _, heading := range headings {
		for i, cell := range cells {
			if len(cell) <= site.MaxName && heading.MatchString(site.FolderName(cell)) {
				columns = append(columns, i)
			}
		}
		if columns != nil {
			break
		}
	}
	return columns
}

func readCSV(text string, l *list) error {
	s := sheet.Find(text, func(cells []string) bool {
		return headed(cells, latHeadings) != nil && headed(cells, lonHeadings) != nil && headed(cells, nameHeadings) != nil
	})
	if s == nil {
		return fmt.Errorf("none of the first %d rows has the headings name, latitude and longitude: add them, and save as CSV UTF-8 or GeoJSON", sheet.MaxHeadingRow)
	}
	name, lat, lon := headed(s.Header, nameHeadings), headed(s.Header, latHeadings), headed(s.Header, lonHeadings)
	for _, columns := range [][]int{name, lat, lon} {
		if len(columns) > 1 {
			return fmt.Errorf("row %d: two columns are headed %q and %q; rename one", s.Row, s.Header[columns[0]], s.Header[columns[1]])
		}
	}
	for {
		cells, err := s.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		north, latErr := parseDegrees(cells[lat[0]], "latitude", "N", "S")
		east, lonErr := parseDegrees(cells[lon[0]], "longitude", "E", "W")
		if err := cmp.Or(latErr, lonErr); err != nil {
			return fmt.Errorf("row %d (%.64q): %w", s.Row, cells[name[0]], err)
		}
		if err := l.add(fmt.Sprint("row ", s.Row), Place{cells[name[0]], north, east}); err != nil {
			return err
		}
	}
}

// angle is a hemisphere or a sign, degrees, minutes, seconds and a hemisphere. All but the degrees may be left out.
var angle = regexp.MustCompile(`^([NSEW+-]?) ?(\d*\.?\d+(?:E[+-]\d+)?)(?:[°º: ]+(\d+(?:\.\d+)?)(?:['′’: ]+(\d+(?:\.\d+)?))?)?[°º'′’"″” ]*([NSEW]?)$`)

// parseDegrees takes a comma for a decimal point, since no angle has thousands.
func parseDegrees(cell, what, positive, negative string) (degrees float64, err error) {
	if cell == "" {
		return 0, fmt.Errorf("it has no %s; fill it in, or delete the row", what)
	}
	bad := fmt.Errorf("%.40q is not a %s, such as 51.5072, -3.18 or 51°30.43′%s", cell, what, positive)
	parts := angle.FindStringSubmatch(strings.NewReplacer(",", ".", "−", "-", "–", "-").Replace(strings.ToUpper(strings.TrimPrefix(cell, "'"))))
	if parts == nil {
		return 0, bad
	}
	side, numbers := parts[1]+parts[5], slices.DeleteFunc(parts[2:5], func(number string) bool { return number == "" })
	for i, number := range numbers {
		value, _ := strconv.ParseFloat(number, 64) // the pattern admits only numbers
		if i > 0 && (value >= 60 || strings.Contains(numbers[i-1], ".")) {
			return 0, bad
		}
		degrees += value / []float64{1, 60, 3600}[i]
	}
	switch side {
	case "", "+", positive:
		return degrees, nil
	case "-", negative:
		return -degrees, nil
	}
	return 0, bad
}
