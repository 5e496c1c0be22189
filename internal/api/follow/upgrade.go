package follow

import (
	"context"
	"os"

	"tidecast/internal/api/client"
)

// earlierFormat lacks only fields that may be unknown. It names no station, so a run with no key leaves the one that it has.
const earlierFormat = 2

// readEarlierDefault finds what the release before published with no key, for a run that has no position and has published nothing.
func (r *run) readEarlierDefault(ctx context.Context, post *client.Client, own series) (series, error) {
	machine, _ := os.Hostname() // it took the path alone then
	earlier, err := readSeries(ctx, post, machine+":"+r.Path, 0)
	if err != nil || earlier.count == 0 {
		return own, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.station, earlier.Whole = "", true
	r.publisher.Name = machine + ":" + r.Path
	return earlier, nil
}
