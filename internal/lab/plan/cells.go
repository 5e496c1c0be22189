package plan

import (
	"errors"
	"fmt"
	"math"
	"slices"

	names "tidecast/internal/base/site"
	"tidecast/internal/lab/crowd"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
)

// CellsAmong returns a scenario's cells with the places' numbers for their nodes, which it matches by name.
func CellsAmong(all []places.Place, model *scenario.Scenario) (cells []scenario.Cell, err error) {
	if len(model.Cells) > 0 && model.Names == nil {
		return nil, errors.New("it has cells but no names, so their nodes cannot be found among the places: give it names or places")
	}
	numbers := map[string]int{}
	for number, place := range all {
		numbers[names.FolderName(place.Name)] = number
	}
	among := func(nodes []int) (found []int) {
		for _, node := range nodes {
			number, known := numbers[names.FolderName(model.Names[node])]
			if found = append(found, number); !known {
				err = fmt.Errorf("%q is in a cell, but not among the places", model.Names[node])
			}
		}
		slices.Sort(found)
		return found
	}
	for _, cell := range model.Cells {
		cell.Nodes, cell.Group.Deaf = among(cell.Nodes), among(cell.Group.Deaf)
		cells = append(cells, cell)
	}
	return cells, err
}

// crowd is a site's cells, with every pair in reach as a link.
func (p *Plan) crowd(s site) crowd.Site {
	whole := scenario.Scenario{Nodes: len(s.points), Radio: p.Radio, Cells: p.Cells}
	return crowd.Site{Nodes: whole.Nodes, Links: s.pairs, Served: slices.Repeat([]bool{true}, whole.Nodes), Cells: whole.AllCells(), Loss: p.Radio.Loss}
}

// channelShare is the most that a site's shared channels let any cut be.
func (p *Plan) channelShare(s site) float64 {
	if p.Radio.Channel.Uplinks {
		return p.Radio.Channel.PPS * (1 - p.Radio.Loss) // all must leave by the post's
	}
	return p.crowd(s).Copies(max(p.Need(), scenario.MaxPPS))
}

// wholePart rounds down, but not for an error in the last bits.
func wholePart(figure float64) float64 { return math.Floor(figure + 1e-6) }

// groupWords says what the shared channels, if there are any, could carry as group frames.
func (p *Plan) groupWords(s site) string {
	c := p.crowd(s)
	if len(c.Cells) == 0 || p.Radio.Channel.Uplinks {
		return ""
	}
	group := c.Group()
	if group == 0 {
		return ""
	}
	return fmt.Sprintf("With group frames the site could carry %.0f packets a second, and copies leave it %.0f%% of that.\n",
		wholePart(group), wholePart(100*c.Copies(group)/group))
}
