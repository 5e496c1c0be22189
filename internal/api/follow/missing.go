package follow

import (
	"context"
	"maps"
	"slices"

	"tidecast"
)

// mostMissingBytes bounds the lines that are kept to be offered again. So many are far more likely a hole in the stream.
const mostMissingBytes = 16 << 20

// missingLines are those whose counters the post has passed and cannot show. It takes them if only a dismissed post ever had them.
type missingLines struct {
	byCounter map[uint64][]byte
	bytes     int
}

func (m *missingLines) add(counter uint64, body []byte) {
	if m.bytes += len(body); m.bytes <= mostMissingBytes {
		m.byCounter[counter] = slices.Clone(body)
	}
}

// offerAgain sends them under their own counters, so none can come twice. The post may take long to decide, and new lines do not wait for that.
func (r *run) offerAgain(ctx context.Context, name string, missing missingLines) {
	for counters := slices.Sorted(maps.Keys(missing.byCounter)); len(counters) > 0; {
		first, bodies := counters[0], make(chan []byte, len(counters))
		for ; len(counters) > 0 && counters[0] == first+uint64(len(bodies)); counters = counters[1:] {
			bodies <- missing.byCounter[counters[0]]
		}
		close(bodies)
		stream := tidecast.Stream{
			Publisher: tidecast.Publisher{Name: name, Sent: first - 1, Urgent: r.Urgent}, Bodies: bodies, Label: r.Label, PassOver: func(uint64) {},
		}
		if err := r.Nodes.Publish(ctx, stream, func(string) {}); err != nil && ctx.Err() == nil {
			r.say("lines with the number 0 could not be offered again: %v", err)
		}
	}
}
