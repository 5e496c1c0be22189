package follow

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/host/logtail"
)

// copyingTime is enough to copy a folder of logs.
const copyingTime = time.Minute

// defaultKey is the same at each run, so that a lost position repeats nothing. Machines that run from one disk image share their name
// and their paths, so it has all else that may tell them apart.
func defaultKey(path, subject string) string {
	machine, _ := os.Hostname() // any of these may be missing
	installation, _ := os.ReadFile("/etc/machine-id")
	board, _ := os.ReadFile("/sys/firmware/devicetree/base/serial-number")
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %v", installation, board, subject, logtail.IDOf(filepath.Dir(path))))
	return fmt.Sprintf("%s:%s:%x", machine, path, sum[:8])
}

// seemsCopied is true if one of the log's files was made with its folder, or has not grown since it was made, or if the disk cannot tell.
func (r *run) seemsCopied() bool {
	folder := logtail.IDOf(filepath.Dir(r.Path))
	return slices.ContainsFunc(r.log.Position().Files, func(f logtail.Mark) bool { return mayBeCopy(f, folder) })
}

func mayBeCopy(f logtail.Mark, folder logtail.FileID) bool {
	return f.Born == 0 || time.Duration(f.Born-folder.Born).Abs() < copyingTime || f.Written.Sub(time.Unix(0, f.Born)) < copyingTime
}

// leaveSharedKey goes on under this station's default key if the position has another, which other stations may have too.
// While a branch may hold lines under that one, those that the log has already go first, since a post can match copies only under one key.
func (r *run) leaveSharedKey(ctx context.Context) error {
	if r.Key != "" || r.station == r.defaultKey {
		return nil
	} else if r.isLeaving = r.mayHaveBranch && !r.hasCaughtUp; r.isLeaving {
		return nil
	}
	var own series
	if err := r.withPost(ctx, func(post *client.Client) (err error) {
		own, err = readSeries(ctx, post, r.defaultKey, 0)
		return err
	}); err != nil {
		return err
	}
	station, publisher := r.defaultKey, tidecast.Publisher{Name: r.defaultKey, Urgent: r.Urgent}
	if own.untraced {
		publisher = tidecast.Publisher{Name: rand.Text(), New: true, Urgent: r.Urgent}
	}
	former := append(slices.Clone(r.former), r.publisher.Name)
	swap := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.station, r.publisher, r.former, station, publisher, former = station, publisher, former, r.station, r.publisher, r.former
	}
	if swap(); own.count > 0 && !own.untraced { // a run has left it before, so the position is an old one
		return r.resume(ctx)
	} else if !r.save() {
		swap() // the next run would look under the old key
	}
	return nil
}
