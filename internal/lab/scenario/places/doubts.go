package places

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/base/site"
)

// Positions that are read wrongly still look like positions. So whatever in a file hints at another reading stops it.

var (
	otherUnit = regexp.MustCompile(`(^|-)(rad|radians?|grads?|gradians?|gons?)(-|$)`)
	// A datum is known by its name, or by a year or a code after its letters.
	someDatum = regexp.MustCompile(`(^|-)(osgb|osni|tokyo|pulkovo|dhdn|airy|bessel|(ed|nad|agd|sad|gcj|bd|sk|ch|epsg|srid)-\d+|[a-z]{2,}\d{2,5})(-|$)`)
	sidesOnly = regexp.MustCompile(`^([NS][ ,/]*[EW]?|[EW][ ,/]*[NS]?)$`)
	threeWays = regexp.MustCompile(`\d[°: ]+\d+[': ]+\d`)
)

// doubt refuses a source whose headings, or the columns that nothing uses, say more than was taken from them.
func (t *table) doubt(s source, meanings []meaning) error {
	for _, column := range s.columns {
		heading := site.FolderName(t.header[column])
		if otherUnit.MatchString(heading) {
			return fmt.Errorf("%s is not in degrees; export the positions in degrees of WGS 84 (EPSG:4326)", t.title(column))
		}
		if _, others := wordsOf(t.header[column]); others && someDatum.MatchString(heading) && !nearWGS84.MatchString(heading) {
			return fmt.Errorf("%s names a datum; export the positions in WGS 84 (EPSG:4326)", t.title(column))
		}
	}
	for _, a := range []axis{latitude, longitude} {
		if !t.takenAsPositive(s, a) {
			continue
		}
		for _, column := range s.columns {
			m := meanings[column]
			inSeconds := slices.ContainsFunc(t.filled(column), func(cell string) bool { return threeWays.MatchString(respell(cell)) })
			if strings.Contains(m.hints, a.negative) || a == latitude && m.southOrSeconds && !inSeconds {
				return fmt.Errorf("%s may say that the %s goes %s, and its angles do not: give each one its %s or %[3]s", t.title(column), a.name, a.negative, a.positive)
			}
		}
		for column := range t.header {
			if !t.used[column] && t.maySay(column, a.negative, meanings[column]) {
				return fmt.Errorf("%s may say which way the %s goes: head it \"%s/%s\" if it says only that, and otherwise delete it", t.title(column), a.name, a.positive, a.negative)
			}
		}
	}
	return nil
}

// takenAsPositive reports that every angle of an axis is north or east for want of any sign.
func (t *table) takenAsPositive(s source, a axis) bool {
	return !slices.ContainsFunc(t.rows, func(r row) bool {
		at, err := s.read(r.cells)
		lettered := slices.ContainsFunc(s.columns, func(column int) bool {
			return strings.Contains(respell(r.cells[column]), a.positive) || wktPoint.MatchString(respell(r.cells[column]))
		})
		return err == nil && (lettered || a == latitude && at.lat < 0 || a == longitude && at.lon < 0)
	})
}

// maySay reports a column of hemispheres with that side in it. One of bearings would have several, and another heading.
func (t *table) maySay(column int, side string, m meaning) bool {
	cells := t.filled(column)
	if !t.all(column, sidesOnly) || !strings.Contains(respell(strings.Join(cells, " ")), side) {
		return false
	}
	return m.part == hemisphere || t.all(column, sides[latitude]) || t.all(column, sides[longitude]) || len(slices.Compact(cells)) == 1
}

// checkPrecision finds positions that were rounded, as a spreadsheet rounds them to what it shows.
func (l *list) checkPrecision() error {
	inSteps := func(toADegree float64) bool {
		fits := func(angle float64) bool { return math.Abs(angle*toADegree-math.Round(angle*toADegree)) < 1e-7 }
		return len(l.places) > 1 && !slices.ContainsFunc(l.places, func(p Place) bool { return !fits(p.Lat) || !fits(p.Lon) })
	}
	if inSteps(1) {
		return errors.New("every position is in whole degrees, which are 100 km apart; give the decimals, or columns headed " +
			`"latitude minutes", "latitude seconds" and the same for longitude`)
	}
	if !inSteps(100) && !inSteps(60) {
		return nil
	}
	const rounded = "no position is given more finely than to a kilometre"
	first := map[position]string{}
	for _, p := range l.places {
		if other, taken := first[position{p.Lat, p.Lon}]; taken {
			return fmt.Errorf("%s, and %q and %q lie on one point; show four decimals or more, and save the file again", rounded, other, p.Name)
		}
		first[position{p.Lat, p.Lon}] = p.Name
	}
	l.notes = append(l.notes, "The positions may be rounded: "+rounded+". If so, show four decimals or more, and save the file again.")
	return nil
}
