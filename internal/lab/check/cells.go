package check

import (
	"time"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/crowd"
)

// withinCells lowers the cut and the bound to what the cells' air can carry as copies.
func (m *moment) withinCells(inReach []flow.Edge) {
	if len(m.cells) > 0 && m.tablets > 0 {
		m.cut.Capacity, m.bound = m.crowd(m.counted).Copies(m.cut.Capacity), m.crowd(inReach).CopiesBound(m.bound)
	}
}

func (m *moment) crowd(links []flow.Edge) crowd.Site {
	return crowd.Site{Nodes: len(m.running), Post: m.post, Links: links, Served: m.connected, Cells: m.cells, Loss: m.loss}
}

// cutInUse is the rate by which a backlog is turned into seconds. The cut counts only copies. Where group frames carry more than that,
// it is what the post accepted, up to what they could carry.
func (j *judge) cutInUse(cut float64, from, to time.Duration) float64 {
	m, accepted := j.mesh.at(from), packets(j.stream.acceptedBy(to)-j.stream.acceptedBy(from))/(to-from).Seconds()
	if len(m.cells) == 0 || j.scenario.Radio.Channel.Uplinks || accepted <= beyondCopies*cut {
		return cut
	}
	return max(cut, min(accepted, m.crowd(m.counted).Group()))
}

// beyondCopies is the most that copies can beat the cut by, on a radio that charges by the byte: a frame's size over a packet's.
const beyondCopies = 1.3

// groupFigures sets a window beside what group frames could have carried in it. No promise is owed on that.
func (j *judge) groupFigures(figures *Settled, w *window) {
	m := j.mesh.at(w.from)
	if len(m.cells) == 0 || j.scenario.Radio.Channel.Uplinks {
		return
	}
	capacity := max(m.crowd(m.counted).Group(), w.cut, j.found)
	due, _ := j.due(w.from, w.to, capacity)
	figures.GroupPPS, figures.GroupShare = down(capacity), down(w.shareOf(w.least, due))
}
