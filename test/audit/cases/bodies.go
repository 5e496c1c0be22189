package cases

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
)

// An update is made from its label, by which scripts know it. As a rule it is 1,024 bytes that do not shrink, so that
// it fills one packet. A label that starts with one of these makes another kind.
const (
	anySize = "~" // may share a packet, or take many
	text    = "=" // shrinks about fivefold
	mixed   = "%" // any size, and text or not
	photo   = "@" // 500 KB
)

// leastBody is long enough for a post to see that bytes are random.
const leastBody = 130

func bodyOf(label string) string {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(label)) // never fails
	random := rand.New(rand.NewPCG(hash.Sum64(), 0))
	size, shrinks := 1024, false
	switch kind := label[:1]; kind {
	case anySize, mixed:
		size, shrinks = leastBody+random.IntN(16<<random.IntN(11)), kind == mixed && random.IntN(2) == 0
	case text:
		shrinks = true
	case photo:
		size = 500_000
	}
	body := append(make([]byte, 0, size+100), label+" "...)
	for shrinks && len(body) < size {
		body = fmt.Appendf(body, `{"gauge":"river %d","level":%.9f,"unit":"metres","trend":"rising"},`, random.IntN(1000), 10*random.Float64())
	}
	for len(body) < size {
		// A body must pass as a line, and as a command's argument.
		for n, bits := 0, random.Uint64(); n < 8; n, bits = n+1, bits>>8 {
			if b := byte(bits); b != 0 && b != '\n' && b != '\r' {
				body = append(body, b)
			}
		}
	}
	return string(body[:size-1]) + "."
}

func labelOf(body string) string {
	if label, _, padded := strings.Cut(body, " "); padded && label != "" && body == bodyOf(label) {
		return label
	}
	return "short:" + body
}
