package logtail

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	// rotatedEnding is what a log's name gains when a new file takes its place: a number or a date.
	rotatedEnding = regexp.MustCompile(`^[._-]\d[\d._:T-]*Z?$`)
	// innerEnding may stand before the log's extension instead. There `gauge-2.log` is more likely another log than an old file.
	innerEnding = regexp.MustCompile(`^(\.\d{1,4}|[._-]((19|20)\d\d[._-]?[01]\d|\d\d?[._-]\d\d?[._-](19|20)\d\d)[\d._:T-]*)$`)
	// backupEnding is what editors and rsync add to the name of a file that they replace.
	backupEnding = regexp.MustCompile(`(~|\.(bak|backup|orig|save))$`)
	archiveName  = regexp.MustCompile(`^(old|archive[ds]?|rotated)([._-]?logs)?$`)
	wholeDate    = regexp.MustCompile(`(19|20)\d\d[._-]?[01]\d[._-]?[0-3]\d`)
	serial       = regexp.MustCompile(`[\da-f]{8,}|\d+`)
	yearLast     = regexp.MustCompile(`^(.)(\d\d?)[._-](\d\d?)[._-](\d{4})`)
	letterRun    = regexp.MustCompile(`\pL+`)
	dayOrMonth   = regexp.MustCompile(`(?i)^((mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?|` +
		`jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)$`)
	digitRun = regexp.MustCompile(`\d+`)
)

const longestCount = len(".9999")

// endingOf is the number or date that a name has gained, if it is that of an old file of the log.
func endingOf(log, name string) (ending string, isOurs bool) {
	extension := filepath.Ext(log)
	rest, hasStem := strings.CutPrefix(unpackedName(name), strings.TrimSuffix(log, extension))
	if !hasStem {
		return "", false
	} else if ending, has := strings.CutPrefix(rest, extension); has && rotatedEnding.MatchString(ending) {
		return ending, extension != "" || ending[0] == '.' || !isCount(ending) // `gauge-2` is more likely another log
	}
	ending, has := strings.CutSuffix(rest, extension)
	return ending, has && innerEnding.MatchString(ending)
}

func isCount(ending string) bool { return ending != "" && len(ending) <= longestCount }

// oldNames picks those of a log's old files, oldest first. It goes by the names, since a clock may be wrong and copying loses the times.
func oldNames(log string, names []string) (dated, counted []string) {
	byEnding := map[string][]string{}
	for _, name := range names {
		if ending, isOurs := endingOf(log, name); isOurs {
			byEnding[ending] = append(byEnding[ending], name)
		}
	}
	endings := slices.Collect(maps.Keys(byEnding))
	sortEndings(endings)
	for _, ending := range endings {
		if isCount(ending) {
			counted = append(counted, byEnding[ending]...)
		} else {
			dated = append(dated, byEnding[ending]...)
		}
	}
	return dated, counted
}

// sortEndings orders dates as they rise, then counts as they fall, and then no ending.
func sortEndings(endings []string) {
	yearFirst := "$1$4-$3-$2"
	for _, ending := range endings {
		if date := yearLast.FindStringSubmatch(ending); date != nil {
			if month, _ := strconv.Atoi(date[3]); month > 12 { // it is digits
				yearFirst = "$1$4-$2-$3"
			}
		}
	}
	keys := map[string]string{}
	for _, ending := range endings {
		keys[ending] = withWideNumbers(yearLast.ReplaceAllString(ending, yearFirst))
	}
	slices.SortFunc(endings, func(a, b string) int {
		if len(a) > longestCount && len(b) > longestCount {
			return cmp.Or(cmp.Compare(keys[a], keys[b]), cmp.Compare(a, b))
		}
		return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a))
	})
}

// withWideNumbers has 10 sort after 9.
func withWideNumbers(name string) string {
	return digitRun.ReplaceAllStringFunc(name, func(digits string) string { return fmt.Sprintf("%020s", digits) })
}
