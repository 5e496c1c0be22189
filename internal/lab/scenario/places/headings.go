package places

import (
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/base/site"
)

// The headings of the column of names, folded, and the likeliest first.
var nameHeadings = headings(`name`, `title|label`, `call-?sign`, `.+-name`, `place|tablet|unit|site|station|location`, `id`)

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

// part is what a column holds of an angle.
type part int

const (
	degrees part = iota // or the whole angle
	minutes
	seconds
	hemisphere
	parts
)

// meaning is what a heading says of its column.
type meaning struct {
	lat, lon bool // both are set for a column that holds a whole position
	lonFirst bool
	part     part
	side     string // the hemisphere that the heading itself gives, as in "Longitude (W)"
	// A loose heading, such as "Location" or "X", is as often over something else.
	loose bool
	// bare is a part with no axis, such as "Min". It belongs to the angle on its left.
	bare bool
}

var (
	camelCase = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	joined    = regexp.MustCompile(`^(?:gps)?(latitude|longitude|lat|long|lon|lng)(latitude|longitude|lat|long|lon|lng|deg|min|sec|dir|ref|hem|dd|dms|[dms]|\d+)?$`)
	symbols   = strings.NewReplacer("°", " deg ", "º", " deg ", "''", " sec ", "′", " min ", "'", " min ", "″", " sec ", `"`, " sec ",
		"n/s", " lat hem ", "s/n", " lat hem ", "e/w", " lon hem ", "w/e", " lon hem ")
	signedSide   = regexp.MustCompile(`[( ,][-−]|[-−][) ]`)
	datumHeading = regexp.MustCompile(`^((map|geodetic|horizontal)-?)?(datum|crs|srs|srid|epsg|coordinate-system|projection)$`)
)

// vocabulary gives the usual word for each that a heading may have. Those for "" add nothing.
var vocabulary = func() map[string]string {
	all := map[string]string{}
	for usual, words := range map[string]string{
		"lat": "lat latitude", "lon": "lon long lng longitude", "x": "x", "y": "y",
		"deg": "d deg degs degree degrees dd", "min": "m mm min mins minute minutes", "sec": "ss sec secs second seconds",
		"hem": "hem hemi hemisphere dir direction ref sign", "ns": "ns", "ew": "ew",
		"N": "n north", "s": "s", "S": "south", "E": "e east", "W": "w west",
		"pair": "coordinates coordinate coords coord position location gps wkt geometry geom point geolocation",
		"":     "decimal dec dms ddm wgs wgs84 84 in and the of",
	} {
		for word := range strings.FieldsSeq(words) {
			all[word] = usual
		}
	}
	return all
}()

// wordsOf gives a heading's known words in their usual spelling, and whether it has others.
func wordsOf(heading string) (words []string, others bool) {
	spaced := symbols.Replace(strings.ToLower(camelCase.ReplaceAllString(heading, "$1 $2")))
	for word := range strings.SplitSeq(site.FolderName(spaced), "-") {
		pieces := []string{word}
		if found := joined.FindStringSubmatch(word); found != nil {
			pieces = found[1:]
		}
		for _, piece := range pieces {
			usual, known := vocabulary[piece]
			if others = others || !known && piece != ""; usual != "" {
				words = append(words, usual)
			}
		}
	}
	return words, others
}

// meaningOf reads a heading. A lone "S" means seconds after a column of minutes, and otherwise south.
func meaningOf(heading string, afterMinutes bool) (m meaning) {
	if len(heading) > site.MaxName {
		return m
	}
	words, others := wordsOf(heading)
	has := func(word string) bool { return slices.Contains(words, word) }
	m.lat, m.lon, m.loose = has("lat") || has("ns"), has("lon") || has("ew"), others
	if !m.lat && !m.lon && !others {
		m.lat, m.lon, m.loose = has("y"), has("x"), true
	}
	switch {
	case m.lat && m.lon:
		m.lonFirst = slices.Index(words, "lon") < slices.Index(words, "lat") || slices.Index(words, "x") < slices.Index(words, "y")
		return m
	case !m.lat && !m.lon && has("pair"):
		return meaning{lat: true, lon: true, loose: true}
	case has("hem") || has("ns") || has("ew"):
		m.part = hemisphere
	case has("deg"): // "deg min sec" is a whole angle
	case has("min"):
		m.part = minutes
	case has("sec") || has("s") && afterMinutes:
		m.part = seconds
	}
	// "Longitude (W)" gives a side. "Longitude (-W)", "Lon (E or W)" and "Lat (D M S)" give none.
	named := slices.DeleteFunc([]string{"N", "E", "s", "S", "W"}, func(side string) bool { return !has(side) })
	if len(named) == 1 && m.part == degrees && !others && !has("min") && !signedSide.MatchString(heading) {
		m.side = strings.ToUpper(named[0])
	}
	m.bare = !m.lat && !m.lon && !others && m.part != degrees
	return m
}
