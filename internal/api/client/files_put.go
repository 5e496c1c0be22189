package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// putSilence is how long a post may go without a word of a put's progress, which it gives each second.
const putSilence = 10 * time.Second

// Upload is a file to put, which can be read again.
type Upload struct {
	Name    string
	Content io.ReaderAt
	Size    int64
	// Key is as in tidecast.Upload. Only a caller that tries again itself needs one.
	Key string
	// Patience is how long to go on retrying while no post takes anything. Zero is for ever.
	Patience time.Duration
	// Progress is as in tidecast.Upload, and Trouble hears why an attempt has failed. Either may be nil.
	Progress func(accepted int64)
	Trouble  func(error)
}

// PutFile is tidecast.Node.PutFile at whichever of the nodes is the post. It resumes by itself, across restarts and takeovers.
func (n Nodes) PutFile(ctx context.Context, u Upload) (tidecast.File, error) {
	if err := (tidecast.Upload{Name: u.Name, Size: u.Size}).Check(); err != nil {
		return tidecast.File{}, err
	}
	// So a file that is written to meanwhile is refused, and not put half old and half new.
	sum := sha256.New()
	if _, err := io.CopyN(sum, io.NewSectionReader(u.Content, 0, u.Size), u.Size); err != nil {
		return tidecast.File{}, fmt.Errorf("reading the %d bytes of %s: %w", u.Size, u.Name, err)
	}
	if more, _ := u.Content.ReadAt(make([]byte, 1), u.Size); more > 0 {
		return tidecast.File{}, fmt.Errorf("%s goes on beyond its size of %d bytes: it may be still being written", u.Name, u.Size)
	}
	isNew := u.Key == ""
	if isNew {
		u.Key = rand.Text()
	}
	var most int64
	for goingAt := time.Now(); ; time.Sleep(askGap) {
		post, err := n.bestBy(ctx, n.Seek)
		if err != nil {
			return tidecast.File{}, err
		}
		began := time.Now()
		file, err := post.putFile(ctx, u, fmt.Sprintf("sha256=%x&new=%t", sum.Sum(nil), isNew), func(accepted int64) {
			if accepted > most || time.Since(began) > 2*putSilence { // a post that takes nothing at all ends an attempt sooner
				most, goingAt = max(most, accepted), time.Now()
			}
			if u.Progress != nil {
				u.Progress(most)
			}
		})
		if err == nil || ctx.Err() != nil || !n.mayTakeLater(ctx, err, u.Patience == 0) || u.Patience != 0 && time.Since(goingAt) > u.Patience {
			return file, err
		}
		if isNew = false; u.Trouble != nil {
			u.Trouble(err)
		}
	}
}

func (n Nodes) mayTakeLater(ctx context.Context, err error, patient bool) bool {
	if failed, ok := errors.AsType[*tidecast.PublishError](err); ok {
		return failed.RetryAfter > 0 || failed.Untaken && n.mayGetTheRole(ctx, patient)
	}
	return errors.Is(err, ErrUnreachable)
}

func (c *Client) putFile(ctx context.Context, u Upload, query string, progress func(int64)) (tidecast.File, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	silent := time.AfterFunc(putSilence, func() { stop(silentFor(putSilence)) })
	defer silent.Stop()
	answer, err := c.withKey(u.Key).open(ctx, http.MethodPut, filePath(u.Name)+"?progress=true&"+query, io.NewSectionReader(u.Content, 0, u.Size))
	if err != nil {
		return tidecast.File{}, err
	}
	defer func() { _ = answer.Close() }()
	for lines := json.NewDecoder(answer); ; silent.Reset(putSilence) {
		var line apiwire.PutProgress
		if err := lines.Decode(&line); err != nil {
			return tidecast.File{}, c.unreachable(ctx, err)
		}
		if progress(line.Accepted); line.Failure != nil {
			return tidecast.File{}, &tidecast.PublishError{Outcome: line.Failure.Native()}
		} else if line.File != nil {
			return *line.File, nil
		}
	}
}
