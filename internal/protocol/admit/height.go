package admit

import "tidecast/internal/protocol/wire"

// The worst values run downhill to the post. A lost link adds to every depth beyond it, one hop after another, and by depths
// alone that front would be a ridge which nothing from further out could cross. Under churn a deep site always has one. So a
// node's height follows its depth up slowly, and the slope is kept. journal/a-deep-site-under-churn.md has the measurements.
const (
	riseTime = 1.0
	// leastSlope keeps two nodes that rise together from each passing the other's values back.
	leastSlope = 0.25
)

func height(p *wire.Pulse) float64 { return float64(p.Depth) - p.Rising }

// below reports that the worst values pass from b to a.
func below(a, b *wire.Pulse) bool { return height(a)+leastSlope < height(b) }

// moveTo changes a node's depth. Its height falls at once.
func moveTo(own *wire.Pulse, depth uint64) {
	if own.Rising = max(float64(depth)-height(own), 0); depth == maxDepth {
		own.Rising = 0
	}
	own.Depth = depth
}
