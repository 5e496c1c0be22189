package plan

import (
	"strings"
	"testing"

	"tidecast/internal/lab/scenario"
)

func TestAPlanCountsACellsCopiesAndSaysWhatGroupFramesCouldCarry(t *testing.T) {
	all := survey(t, 300, scenario.Point{}, scenario.Point{0, 10}, scenario.Point{0, 20}, scenario.Point{0, 30}).Places
	model := scenario.New()
	model.Names = []string{all[3].Name, all[2].Name, all[1].Name, all[0].Name}
	model.Cells = []scenario.Cell{{Nodes: []int{0, 1, 2, 3}, Channel: scenario.Channel{PPS: 600, Queue: 100}, Group: scenario.Group{PPS: 600, Deaf: []int{0}}}}
	cells, err := CellsAmong(all, model)
	if err != nil || cells[0].Hears(3) {
		t.Fatalf("%+v, %v", cells, err)
	}
	const words = "With group frames the site could carry 300 packets a second, and copies leave it 66% of that."
	if p, err := Survey(all, model.Radio, Incompressible(100), cells...); err != nil || !strings.Contains(p.Findings(), words) {
		t.Errorf("at 100 a second: %v", err)
	}
	if _, err := Survey(all, model.Radio, Incompressible(300), cells...); err == nil || !strings.Contains(err.Error(), "each tablet 200") || !strings.Contains(err.Error(), words) {
		t.Errorf("at 300 a second: %v", err)
	}
	model.Names[1] = "Elsewhere"
	if _, err := CellsAmong(all, model); err == nil || !strings.Contains(err.Error(), "Elsewhere") {
		t.Errorf("with a name that no place has: %v", err)
	}
}
