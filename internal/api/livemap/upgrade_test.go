package livemap

import (
	"bytes"
	"io"
	"slices"
	"testing"
)

// The files are what the fifth release's map saved, and the stream that it had read.
func TestTheFifthReleasesFilesOpenWhole(t *testing.T) {
	name := holding(t, string(contentsOf(t, "testdata/map5.json")))
	replace(t, name+alertsSuffix, contentsOf(t, "testdata/map5.json.alerts"))
	f := open(t, name)
	check := func(when string) {
		saved(t, f)
		f.close()
		f = open(t, name)
		var panel []string
		for _, one := range f.atlas.list(f.atlas.ringing()) {
			panel = append(panel, one.headline())
		}
		if a := f.atlas; !slices.Equal(panel, []string{"CANCELLED: Wrong", "Stands"}) || a.drawn != 1 || a.reports != 1 || len(a.earlier("")) != 6 {
			t.Errorf("%s the panel has %q, of %d alerts, with %d features and %d notes", when, panel, len(a.earlier("")), a.drawn, a.reports)
		}
	}
	check("at first")
	_ = eachUpdate(io.NopCloser(bytes.NewReader(contentsOf(t, "testdata/map5.sse"))), func(u update) bool {
		if u.Sender != "" && u.Subject != "" { // whose name is not that of its place
			u.Name[0] = byte(u.Seq)
		}
		f.atlas.merge(u)
		return true
	})
	check("once it has read the stream again,")
}
