package livemap

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/api/geojson"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestALateUpdateBringsBackNoForgottenRemoval(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, late := range map[string]func(*atlas, string){
		"from a mended hole": func(a *atlas, text string) { a.fill(update{Seq: 1, Cursor: cursorAt(1, 0), Text: text}) },
		"from a branch": func(a *atlas, text string) {
			a.merge(update{Seq: 200, Cursor: cursorAt(200, 9), Recovered: true, Origin: cursorAt(150, 0), Text: text})
			a.state.Gaps = nil
		},
	} {
		for _, others := range []int{1, 100} {
			mesh, f := meshtest.Start(t, 3), open(t, holding(t, ""))
			stream := []string{"lost", withGeometry("boat", "null")}
			for i := range others {
				stream = append(stream, unit(fmt.Sprint(i), "", 5, 51), withGeometry(fmt.Sprint(i), "null"))
			}
			publish(t, mesh, strings.Join(stream, "\n"))
			f.atlas.mostRemovedBytes = 1000
			followUntil(t, mesh.Nodes[0].HTTP, f.atlas, func(s state) bool { return s.Seq == uint64(len(stream)) && len(s.Gaps) == 0 })
			f.atlas.state.Gaps = []gap{{After: "0", Through: 1, Gone: true}}
			late(f.atlas, `{"type":"FeatureCollection","features":[`+unit("boat", "", 5, 51)+","+unit("shelter", "", 5, 51)+`]}`)
			f.atlas.state.Tips = nil // the late cursor is made up, and the node would refuse it
			saved(t, f)
			f.close()
			a := open(t, f.name).atlas // the look outlasts a restart
			followUntil(t, mesh.Nodes[0].HTTP, a, func(s state) bool { return s.Forgotten.LookAfter == "" })
			if shelter, known := a.state.Features[geojson.KeyOf("shelter")]; a.drawn != 1 || !known || shelter.Removed {
				t.Errorf("after %d other removals and an update %s, %d are drawn", others, name, a.drawn)
			}
		}
	}
}
