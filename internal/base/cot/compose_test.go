package cot

import (
	"strings"
	"testing"
)

func TestAnEventThatMayBeOldSaysSoInItsRemarks(t *testing.T) {
	for detail, own := range map[string]string{"": "", "<detail><remarks/></detail>": "", `<detail><remarks a="b">adrift</remarks></detail>`: " adrift"} {
		e, _ := Parse([]byte(`<event uid="a" type="a-f-G" time="2026-01-01T00:00:00Z" stale="2026-01-01T00:00:00Z"><point lat="1" lon="2"/>` + detail + `</event>`))
		if got, err := Parse(MayBeOld(e)); err != nil || strings.TrimSpace(got.Remarks) != "THIS MAY BE AN OLD REPORT, SENT AGAIN."+own {
			t.Errorf("%s has become %s: %v", e.XML, got.XML, err)
		}
	}
}
