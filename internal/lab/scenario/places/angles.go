package places

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// axis is latitude or longitude.
type axis struct{ name, positive, negative string }

var latitude, longitude = axis{"latitude", "N", "S"}, axis{"longitude", "E", "W"}

// angle is a hemisphere or a sign, degrees, minutes, seconds and a hemisphere. All but the degrees may be left out.
var angle = regexp.MustCompile(`^([NSEW+-]?) ?(\d*\.?\d+(?:E[+-]\d+)?)(?:[°: ]+(\d+(?:\.\d+)?)(?:[': ]+(\d+(?:\.\d+)?))?)?[°'" ]*([NSEW]?)$`)

var spellings = strings.NewReplacer("−", "-", "–", "-", "º", "°", "˚", "°", "′", "'", "’", "'", "´", "'", "″", `"`, "”", `"`,
	"DEG", "°", "NORTH", "N", "SOUTH", "S", "EAST", "E", "WEST", "W")

// respell undoes the ways in which one angle can be typed. A spreadsheet marks text with an apostrophe.
func respell(cell string) string {
	return spellings.Replace(strings.ToUpper(strings.TrimPrefix(cell, "'")))
}

// parse takes a comma for a decimal point, since no angle has thousands.
func (a axis) parse(cell string) (degrees float64, err error) {
	if cell == "" {
		return 0, fmt.Errorf("it has no %s; fill it in, or delete the row", a.name)
	}
	bad := fmt.Errorf("%.40q is not a %s, such as 51.5072, -3.18 or 51°30.43′%s", cell, a.name, a.positive)
	parts := angle.FindStringSubmatch(strings.ReplaceAll(respell(cell), ",", "."))
	if parts == nil {
		return 0, bad
	}
	side, numbers := parts[1]+parts[5], slices.DeleteFunc(parts[2:5], func(number string) bool { return number == "" })
	for i, number := range numbers {
		value, _ := strconv.ParseFloat(number, 64) // the pattern admits only numbers
		if i > 0 && (value >= 60 || strings.Contains(strings.TrimSuffix(strings.TrimRight(numbers[i-1], "0"), "."), ".")) {
			return 0, bad
		}
		degrees += value / []float64{1, 60, 3600}[i]
	}
	switch side {
	case "", "+", a.positive:
		return degrees, nil
	case "-", a.negative:
		return -degrees, nil
	}
	return 0, bad
}

// position is a latitude and a longitude.
type position struct{ lat, lon float64 }

func parsePosition(lat, lon string) (position, error) {
	north, latErr := latitude.parse(lat)
	east, lonErr := longitude.parse(lon)
	return position{north, east}, cmp.Or(latErr, lonErr)
}

// longestPair bounds the ways of splitting a cell that are tried.
const longestPair = 80

var (
	// Well-known text, in which longitude is always first.
	wktPoint = regexp.MustCompile(`^(?:SRID=4326; ?)?(?:MULTI)?POINT ?(?:Z|M|ZM)? ?\(+ ?([^ ,()]+) ([^ ,()]+)(?: [^ ,()]+){0,2} ?\)+$`)
	wktShape = regexp.MustCompile(`(?i)^(SRID=\d+; ?)?(MULTI)?(LINESTRING|POLYGON)\b`)

	errShape = errors.New("it is a line or an area")
)

// parsePair reads a cell that holds both angles. Hemispheres say which is which, and otherwise lonFirst does.
func parsePair(cell string, lonFirst bool) (position, error) {
	if wktShape.MatchString(cell) {
		return position{}, errShape
	}
	text := respell(cell)
	if point := wktPoint.FindStringSubmatch(text); point != nil {
		return parsePosition(point[2], point[1])
	}
	brackets := "() "
	if lonFirst {
		brackets += "[]" // elsewhere they hint at GeoJSON's order, which is the reverse of what people type
	}
	var found []position
	if text = strings.Trim(text, brackets); len(text) <= longestPair {
		for first, second := range splits(text) {
			if lonFirst {
				first, second = second, first
			}
			at, err := parsePosition(first, second)
			if err != nil {
				at, err = parsePosition(second, first)
			}
			if err == nil && !slices.Contains(found, at) {
				found = append(found, at)
			}
		}
	}
	if len(found) != 1 {
		return position{}, fmt.Errorf("%.60q is not one latitude and one longitude, such as \"51.5072, -3.18\" or POINT (-3.18 51.5072)", cell)
	}
	return found[0], nil
}

// splits yields each way to cut a text in two at a separator, or beside a hemisphere.
func splits(text string) func(yield func(first, second string) bool) {
	const separators = ",;/ "
	return func(yield func(first, second string) bool) {
		for at := 1; at < len(text); at++ {
			if strings.ContainsAny(text[at-1:at+1], separators+"NSEW") &&
				!yield(strings.TrimRight(text[:at], separators), strings.TrimLeft(text[at:], separators)) {
				return
			}
		}
	}
}

// The datums that are within two metres of WGS 84, by name and by EPSG code.
var nearWGS84 = regexp.MustCompile(`(?i)wgs\W?(19)?84|crs\W?84|etrs\W?89|nad\W?83|gda\W?(94|2020)|\b(4326|4979|4258|4269|4283|7844)\b`)

func checkDatum(datum string) error {
	if datum != "" && !nearWGS84.MatchString(datum) {
		return fmt.Errorf("its positions are in %.40q; export them in WGS 84 (EPSG:4326)", datum)
	}
	return nil
}
