package follow

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/host/logtail"
)

// resume moves the position past the lines that the post already has. After a refusal, the post's next update is known not to be the log's next line.
func (r *run) resume(ctx context.Context, refused bool) error {
	found, err := r.awaitPublished(ctx)
	for err == nil && !r.log.Look() {
		err = pause(ctx, lookGap)
	}
	if r.log.Rewind(); err != nil || len(found.lines) == 0 {
		return err
	}
	files, ends, err := r.readUnsettled()
	if err != nil {
		return err
	}
	counts := align(found.lines, files)
	if slices.Contains(found.lines, apiwire.Unreadable) {
		r.say("the lines with the number 0 are in a part of the stream that no node in reach has; they are not published again")
	}
	known, all := sum(counts), 0
	for _, lines := range files {
		all += len(lines)
	}
	// A copy of the log may be behind the one that another run has published. The post then knows its next lines as they come.
	ahead := 0
	if known == all && !refused {
		ahead = found.after(files)
	}
	if known == 0 && all > 0 {
		r.say("the last %d lines that were published under this key are not in %s; all that it has now are taken as new", len(found.lines), r.Path)
	}
	r.Accepted(found.numbers[:len(found.numbers)-ahead])
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, count := range counts {
		if count > 0 {
			ends[i][count-1].Settle()
		}
	}
	r.publisher.Name, r.publisher.Sent = found.name, found.count-min(uint64(ahead), found.count)
	r.log.Rewind()
	return nil
}

// series is what the post has beyond the position.
type series struct {
	lines   []fingerprint
	numbers []uint64
	name    string // under which it goes on
	count   uint64 // of all under that name
}

// after counts the lines that follow the last of these files.
func (s series) after(files [][]fingerprint) (count int) {
	if len(files) == 0 {
		return len(s.lines)
	}
	newest := files[len(files)-1]
	for i := len(s.lines) - 1; i >= 0; i-- {
		if s.lines[i] == newest[len(newest)-1] || s.lines[i] == apiwire.Unreadable {
			return len(s.lines) - 1 - i
		}
	}
	return 0
}

// awaitPublished keeps the log's files open meanwhile, since the logger may delete them.
func (r *run) awaitPublished(ctx context.Context) (series, error) {
	for began := time.Now(); ; r.log.Look() {
		found, err := r.askPost(ctx)
		if !errors.Is(err, client.ErrUnreachable) && !errors.Is(err, errNoPost) || r.Patience > 0 && time.Since(began) > r.Patience {
			return found, err
		} else if ctx.Err() == nil {
			r.retrying(err.Error())
		}
		if err := pause(ctx, retryGap); err != nil {
			return found, err
		}
	}
}

var errNoPost = errors.New("waiting for the post")

func (r *run) askPost(ctx context.Context) (found series, _ error) {
	s, err := r.Nodes.Seek(ctx)
	switch {
	case err != nil:
		return found, err
	case s.Node == nil:
		return found, s.Failures[0]
	case s.Status.Role == "tablet" && len(r.Nodes) == 1:
		return found, errors.New("refused: this node is not the post")
	case !s.Status.Accepting:
		return found, fmt.Errorf("%w: %s", errNoPost, s.Status.Reason)
	}
	r.enterSite(s.Status.Site)
	found.name, found.count = r.publisher.Name, r.publisher.Sent
	published, err := s.Node.Published(ctx, found.name, found.count)
	if published.Untraced && r.Key == "" && found.count == 0 && published.Fingerprints == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.publisher.Name, r.publisher.New = rand.Text(), true // such a post takes no name that may have been used
		return found, nil
	}
	for err == nil && len(published.Fingerprints) > 0 {
		found.lines, found.count = append(found.lines, published.Fingerprints...), found.count+uint64(len(published.Fingerprints))
		found.numbers = append(found.numbers, published.Numbers...)
		sequel := AfterCutLine(found.name, found.count)
		if published, err = s.Node.Published(ctx, sequel, 0); len(published.Fingerprints) > 0 {
			found = series{found.lines[:len(found.lines)-1], found.numbers[:len(found.lines)-1], sequel, 0}
		}
	}
	return found, err
}

// AfterCutLine names the series that goes on from one whose last update was only the start of a line. It begins with the whole line.
func AfterCutLine(name string, counter uint64) string { return fmt.Sprint(name, "\x00", counter) }

// enterSite starts again if the position is another site's.
func (r *run) enterSite(site string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.site != "" && r.site != site {
		r.log.Close()
		r.startFrom(position{})
	}
	r.site = site
}

func (r *run) readUnsettled() (files [][]fingerprint, ends [][]logtail.End, _ error) {
	var last logtail.End
	for lines := r.log.Read(); lines != nil; lines = r.log.Read() {
		for _, line := range lines {
			body, err := r.parse(line)
			if errors.Is(err, apiwire.ErrUTF16) {
				return nil, nil, err
			} else if body == nil {
				continue
			}
			if !line.SameFile(last) {
				files, ends = append(files, nil), append(ends, nil)
			}
			at := len(files) - 1
			files[at], ends[at], last = append(files[at], apiwire.FingerprintOf(body)), append(ends[at], line.End), line.End
		}
	}
	return files, ends, nil
}
