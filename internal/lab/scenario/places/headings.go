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
	// hints has the S or W that the heading names. It is the side if it surely belongs to the angle, as in "Longitude (W)".
	hints, side    string
	southOrSeconds bool // as in "Lat (deg min S)"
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
	endsInSide   = regexp.MustCompile(`(?i)[( °_](s|w|south|west)\W*$`)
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
		if word == "xy" || word == "yx" {
			pieces = strings.Split(word, "")
		} else if found := joined.FindStringSubmatch(word); found != nil {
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
	case m.lat && m.lon || !m.lat && !m.lon && (has("pair") || has("x") && has("y")):
		m.loose, m.lat, m.lon, m.lonFirst = m.loose || !m.lat, true, true, lonFirst(words)
	case has("hem") || has("ns") || has("ew"):
		m.part = hemisphere
	case has("deg"): // "deg min sec" is a whole angle
	case has("min"):
		m.part = minutes
	case has("sec") || has("s") && afterMinutes:
		m.part = seconds
	}
	m.bare = !m.lat && !m.lon && !others && m.part != degrees
	if m.part != hemisphere && !signedSide.MatchString(heading) {
		m.readSides(words, others && !endsInSide.MatchString(heading))
	}
	return m
}

// lonFirst goes by the surest words of a heading that name both angles.
func lonFirst(words []string) bool {
	for _, names := range [][2]string{{"lon", "lat"}, {"x", "y"}, {"E W", "N S s"}} {
		first := func(among string) int {
			return slices.IndexFunc(words, func(word string) bool { return slices.Contains(strings.Fields(among), word) })
		}
		if lon, lat := first(names[0]), first(names[1]); lon >= 0 && lat >= 0 {
			return lon < lat
		}
	}
	return false
}

// readSides finds a side in "Longitude (W)", only a hint of one in "West bank longitude", and neither in "Lon (E or W)".
func (m *meaning) readSides(words []string, unsure bool) {
	has := func(word string) bool { return slices.Contains(words, word) }
	if at := slices.Index(words, "s"); at >= 0 && !has("sec") && (m.part == seconds || at > 0 && words[at-1] == "min") {
		m.southOrSeconds, words = m.part != seconds && !has("N"), slices.Delete(slices.Clone(words), at, at+1)
	}
	if (has("s") || has("S")) && !has("N") && (m.lat || !m.lon) {
		m.hints += latitude.negative
	}
	if has("W") && !has("E") && (m.lon || !m.lat) {
		m.hints += longitude.negative
	}
	if !unsure && m.lat != m.lon {
		m.side = m.hints
	}
}
