package follow

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"tidecast"
	"tidecast/internal/api/client"
)

// earlierFormat lacks only fields that may be unknown. It names no station, so a run with no key leaves the one that it has.
const earlierFormat = 2

// loadEarlierPosition finds the one that the release before kept for a log with no key, whatever its subject.
func (c Config) loadEarlierPosition() (position, error) {
	file := newPositionFile(c.StateDir, "", c.Path)
	saved, err := file.load()
	if file.format != earlierFormat {
		return position{}, err
	}
	return saved, err
}

// readEarlierDefault finds what the release before published with no key, for a run that has no position.
func (r *run) readEarlierDefault(ctx context.Context, post *client.Client, own series) (series, error) {
	machine, _ := os.Hostname() // it took the path alone then
	name := machine + ":" + r.Path
	earlier, err := readSeries(ctx, post, name, 0)
	if err != nil || earlier.count == 0 {
		return own, err
	} else if isForeign, err := r.hasOnlyOtherSubjects(ctx, *post, earlier.numbers); err != nil || isForeign {
		return own, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if own.count > 0 {
		r.former, own.Whole = []string{name}, false
		return own, nil
	}
	r.station, r.publisher.Name, earlier.Whole = "", name, true
	return earlier, nil
}

var errSeenEnough = errors.New("no more updates are needed")

// hasOnlyOtherSubjects proves that the numbered updates are another station's. It cannot if some are unreadable.
func (r *run) hasOnlyOtherSubjects(ctx context.Context, post client.Client, numbers []uint64) (bool, error) {
	left := slices.Compact(slices.Sorted(slices.Values(numbers)))
	if len(left) == 0 || left[0] == 0 {
		return false, nil
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	post.Trouble = func(err error) {
		if err != nil { // another node may be the post by now
			stop(fmt.Errorf("%w: %w", errNoPost, err))
		}
	}
	err := post.Subscribe(ctx, tidecast.Cursor{Seq: left[0] - 1}, func(updates []tidecast.Update) error {
		for _, u := range updates {
			if u.Cursor.Seq < left[0] {
				continue
			} else if u.Cursor.Seq > left[0] || u.Subject == r.subjectOf(u.Body) {
				return errSeenEnough
			} else if left = left[1:]; len(left) == 0 {
				return errSeenEnough
			}
		}
		return nil
	})
	return errors.Is(err, errSeenEnough) && len(left) == 0, context.Cause(ctx)
}

func (r *run) subjectOf(body []byte) string {
	if r.Label == nil {
		return ""
	}
	label, _ := r.Label(body) // a line that it refuses has none
	return label.Subject
}
