package follow

import (
	"slices"

	"tidecast/internal/api/apiwire"
)

type fingerprint = apiwire.Fingerprint

// clearLead is how many more lines the looser match must explain, unless it explains twice as many.
const clearLead = 8

// align says how many of each file's first lines are among the published ones. The oldest of those may be in files that have been deleted.
func align(published []fingerprint, files [][]fingerprint) []int {
	lines, first := slices.Concat(files...), 0
	exact := overlap(published, lines)
	// The first run may have begun at a later file.
	for i := 1; i < len(files) && exact < len(published) && len(published) > 1; i++ {
		if lines = lines[len(files[i-1]):]; slices.Equal(published, lines[:min(len(published), len(lines))]) {
			exact, first = len(published), i
		}
	}
	if loose := recognise(published, files); sum(loose) > exact && (sum(loose) >= 2*exact || sum(loose) >= exact+clearLead) {
		return loose
	}
	counts := make([]int, len(files))
	for i := first; i < len(files); i++ {
		counts[i] = min(exact, len(files[i]))
		exact -= counts[i]
	}
	return counts
}

// overlap is the most lines with which the published ones end and the log begins. It holds even for lines that are often alike.
func overlap(published, lines []fingerprint) int {
	// What has spoilt one try often spoils the next, so a long run of equal lines is not compared again and again.
	var oddLine, oddPublished int
	for start := max(len(published)-len(lines), 0); start < len(published); start++ {
		end := published[start:]
		differs := func(i int) bool { return i >= 0 && i < len(end) && end[i] != lines[i] && end[i] != apiwire.Unreadable }
		if differs(oddLine) || differs(oddPublished-start) {
			continue
		}
		for oddLine = 0; oddLine < len(end) && !differs(oddLine); {
			oddLine++
		}
		if oddPublished = start + oddLine; oddLine == len(end) {
			return len(end)
		}
	}
	return 0
}

// recognise finds lines that were published in another order, or in a log that lacks the last of them.
// Having been published proves little of a line unless most are unlike all others, as those with a time are.
func recognise(published []fingerprint, files [][]fingerprint) []int {
	left, counts, unique := map[fingerprint]int{}, make([]int, len(files)), 0
	for _, line := range published {
		left[line]++
	}
	for _, times := range left {
		if times == 1 {
			unique++
		}
	}
	if 4*unique < 3*len(left) || 2*unique < len(published) {
		return counts
	}
	for i, lines := range files {
		for ; counts[i] < len(lines) && left[lines[counts[i]]] > 0; counts[i]++ {
			left[lines[counts[i]]]--
		}
	}
	return counts
}

func sum(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}
