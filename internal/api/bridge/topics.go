package bridge

import (
	"slices"
	"strings"
)

const sharedPrefix = "$share/"

func isFilter(filter string) bool {
	levels := strings.Split(filter, "/")
	for i, level := range levels {
		if strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || i < len(levels)-1) {
			return false
		}
	}
	return filter != ""
}

// matchesAny reports whether a topic is one that the filters ask for.
func matchesAny(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool {
		if shared, ok := strings.CutPrefix(filter, sharedPrefix); ok {
			_, filter, _ = strings.Cut(shared, "/")
		}
		_, overlap := cover(filter, topic)
		return overlap
	})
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

// withoutOverlap covers filters with others of which no two match one topic. A broker may send a
// message once for each filter that it matches, and nothing tells such copies from equal readings.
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
