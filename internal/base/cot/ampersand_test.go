package cot

import (
	"strings"
	"testing"
)

func TestABareAmpersandInTextIsMended(t *testing.T) {
	e, err := Parse([]byte(`<event uid="a" type="b-a-o-tbl" stale="2030-01-01T00:00:00Z"><point lat="1" lon="2"/>` +
		`<detail><emergency>S&R 1</emergency><remarks>A&B &amp; <![CDATA[C&D]]></remarks></detail></event>`))
	if err != nil || e.Remarks != "A&B & C&D" || !strings.Contains(string(e.XML), "S&amp;R 1") {
		t.Errorf("%q in %s; %v", e.Remarks, e.XML, err)
	}
}
