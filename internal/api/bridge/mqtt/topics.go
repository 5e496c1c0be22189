package mqtt

import (
	"slices"
	"strings"
)

const sharedPrefix = "$share/"

func isShared(filter string) bool { return strings.HasPrefix(filter, sharedPrefix) }

func isFilter(filter string) bool {
	levels := strings.Split(filter, "/")
	for i, level := range levels {
		if strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || i < len(levels)-1) {
			return false
		}
	}
	return filter != ""
}

// unshared is the part of a filter that says which topics match.
func unshared(filter string) string {
	if shared, ok := strings.CutPrefix(filter, sharedPrefix); ok {
		_, filter, _ = strings.Cut(shared, "/")
	}
	return filter
}

// matches reports whether a topic is one that the filter asks for. Given another filter, it reports whether they overlap.
func matches(filter, topic string) bool {
	_, overlap := cover(unshared(filter), unshared(topic))
	return overlap
}

func matchesAny(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return matches(filter, topic) })
}

func overlapping(filters []string, filter string) []string {
	return keeping(filters, func(other string) bool { return matches(other, filter) })
}

// coveredByAny reports whether one of the filters asks for all that the other does.
func coveredByAny(filters []string, narrow string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool {
		both, overlap := cover(filter, narrow)
		return overlap && both == filter
	})
}

// mostWildLevels bounds filtersMatching, whose answer doubles with each level.
const mostWildLevels = 8

// filtersMatching lists the filters that ask for a topic, with wildcards in its first levels.
func filtersMatching(topic string) (filters []string) {
	levels, starts := strings.Split(topic, "/"), []string{""}
	for i, level := range levels {
		var longer []string
		for _, start := range starts {
			if filters, longer = append(filters, start+"#"), append(longer, start+level+"/"); i < mostWildLevels {
				longer = append(longer, start+"+/")
			}
		}
		if starts = longer; i == 2*mostWildLevels {
			return filters
		}
	}
	for _, start := range starts {
		filters = append(filters, start+"#", strings.TrimSuffix(start, "/"))
	}
	return slices.DeleteFunc(filters, func(filter string) bool { return filter == "" || len(filter) > maxText })
}

// cover reports whether some topic matches both filters, and if so gives the narrowest filter that covers both.
func cover(a, b string) (both string, overlap bool) {
	if strings.HasPrefix(a, "$") != strings.HasPrefix(b, "$") { // no wildcard stands for a first level such as $SYS
		return "", false
	}
	as, bs := strings.Split(a, "/"), strings.Split(b, "/")
	for i := range max(len(as), len(bs)) {
		switch {
		case i < len(as) && as[i] == "#", i < len(bs) && bs[i] == "#":
			return strings.Join(append(as[:i:i], "#"), "/"), true
		case i == len(as) || i == len(bs):
			return "", false
		case bs[i] == "+":
			as[i] = "+"
		case as[i] != "+" && as[i] != bs[i]:
			return "", false
		}
	}
	return strings.Join(as, "/"), true
}

// withoutOverlap covers filters with others of which no two match one topic. A broker may send a message once for each
// filter that it matches, and without subscription identifiers nothing tells such copies from equal readings.
func withoutOverlap(filters []string) (apart []string) {
	for _, filter := range filters {
		for i := 0; i < len(apart); i++ {
			if both, overlap := cover(filter, apart[i]); overlap {
				filter, apart, i = both, slices.Delete(apart, i, i+1), -1
			}
		}
		apart = append(apart, filter)
	}
	return apart
}

func overlaps(some, others []string) bool {
	return slices.ContainsFunc(some, func(filter string) bool { return matchesAny(others, filter) })
}

func sortedSet(list []string) []string { return slices.Compact(slices.Sorted(slices.Values(list))) }
