package fleet

import (
	"strings"
	"testing"
)

func FuzzNoTwoRowsClaimOneDevice(f *testing.F) {
	f.Add("name,serial,atak,peers\na,007,yes,10.0.0.1\nb,R5,,\nc,,,")
	f.Add("Name;S/N\na;007\nb;'7")
	f.Fuzz(func(t *testing.T, text string) {
		tablets, _ := ReadTable(strings.NewReader(text), "name")
		claimed := map[string]bool{}
		for _, tablet := range tablets {
			if tablet.Serial == "" {
				continue
			} else if claimed[serialKey(tablet.Serial)] || tablet.Name == "" {
				t.Fatalf("%+v", tablets)
			}
			claimed[serialKey(tablet.Serial)] = true
		}
	})
}
