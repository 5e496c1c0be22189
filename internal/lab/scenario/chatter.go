package scenario

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

var remarkWords = strings.Fields("water rising falling at the north south bridge levee road school pump crew boat needs sandbags fuel " +
	"two people on a roof is closed open clear blocked by trees send more please arrived leaving for shelter")

// chatter is update i of a generated feed. No two are the same.
func chatter(seed, i uint64, photos bool) []byte {
	random := rand.New(rand.NewPCG(Draw(seed, ForPayloads), mix(i)))
	if photos {
		switch draw := random.IntN(400); {
		case draw < 20:
			return Payload(nil, seed, i, TagSize+random.IntN(1200))
		case draw == 20:
			return Payload(nil, seed, i, 4000+random.IntN(8000))
		case draw == 21:
			return outline(random, i, 200+random.IntN(1000))
		}
	}
	unit, at := random.Uint64N(300), time.Unix(1_800_000_000, int64(i)*int64(7*time.Millisecond)).UTC().Format(time.RFC3339Nano)
	switch id := Draw(seed, ForPayloads, unit); random.IntN(10) {
	case 0:
		words := make([]string, 3+random.IntN(20))
		for w := range words {
			words[w] = remarkWords[random.IntN(len(remarkWords))]
		}
		return fmt.Appendf(nil, `{"kind":"remark","from":"Team %d","sent":%q,"text":%q}`, unit, at, strings.Join(words, " "))
	case 1:
		return outline(random, i, 4+random.IntN(20))
	case 2, 3, 4:
		return fmt.Appendf(nil, `{"kind":"reading","station":"https://gauges.example/stations/%05d","parameter":"Water level","unit":"metres above datum",`+
			`"period":900,"latest":{"measure":"https://gauges.example/measures/%05[1]d-level-15min","at":%q,"value":%.3f},"quality":"unchecked"}`,
			id%100_000, at, 5*random.Float64())
	default:
		return fmt.Appendf(nil, `<event version="2.0" uid="UNIT-%012x" type="a-f-G-U-C" time=%q start=%[2]q how="m-g">`+
			`<point lat="%.7f" lon="%.7f" hae="%.1f" ce="9.9" le="9999999.0"/><detail><contact callsign="Team %d"/>`+
			`<__group role="Team Member" name="Cyan"/><status battery="%d"/><track course="%.4f" speed="%.2f"/></detail></event>`,
			id>>16, at, 52+random.Float64()/10, 5+random.Float64()/10, 30*random.Float64(), unit, id%100, 360*random.Float64(), 2*random.Float64())
	}
}

func outline(random *rand.Rand, id uint64, points int) []byte {
	text := fmt.Appendf(nil, `{"type":"Feature","id":%d,"geometry":{"type":"LineString","coordinates":[`, id)
	for lon, lat := 5+random.Float64(), 52+random.Float64(); points > 0; points-- {
		lon, lat = lon+random.NormFloat64()/500, lat+random.NormFloat64()/500
		text = fmt.Appendf(text, "[%.5f,%.5f],", lon, lat)
	}
	return append(text[:len(text)-1], `]},"properties":{}}`...)
}
