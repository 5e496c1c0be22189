package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
	"tidecast/internal/protocol/files"
)

// putSilence is how long a put may go with no byte sent and no word of its progress, which a post gives each second.
const putSilence = 10 * time.Second

// proxySilence is how long a put's last byte waits for such a word. A proxy that gathers the whole request lets none come.
const proxySilence = 3 * time.Second

var errChanging = errors.New("it may be still being written, so it is not put")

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
	sum, unchanged := sha256.New(), u.watch()
	if _, err := io.CopyN(sum, io.NewSectionReader(u.Content, 0, u.Size), u.Size); err != nil {
		return tidecast.File{}, fmt.Errorf("reading the %d bytes of %s: %w", u.Size, u.Name, err)
	}
	if err := unchanged(); err != nil {
		return tidecast.File{}, err
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer func() { giveUp(nil); watcher.Wait() }()
	if u.Patience != 0 {
		watcher.Go(func() { giveUp(n.awaitOutage(ctx, u.Patience)) })
	}
	isNew := u.Key == ""
	if isNew {
		u.Key = rand.Text()
	}
	var most int64
	for answerLast := false; ; sleep.For(ctx, askGap) {
		post, err := n.Best(ctx)
		if err != nil {
			return tidecast.File{}, err
		}
		file, err := post.putFile(ctx, u, fmt.Sprintf("sha256=%x&new=%t", sum.Sum(nil), isNew), answerLast, unchanged, func(accepted int64) {
			if most = max(most, accepted); u.Progress != nil {
				u.Progress(most)
			}
		})
		if err != nil && ctx.Err() != nil {
			return file, context.Cause(ctx)
		} else if err == nil || !n.mayTakeLater(ctx, err, u.Patience == 0) {
			return file, err
		}
		// A working post is never silent, so a proxy is in the way. nginx passes on no more of a request once its answer has begun.
		answerLast = answerLast || errors.Is(err, errSilent) && post.isAccepting(ctx)
		if isNew = false; u.Trouble != nil {
			u.Trouble(err)
		}
	}
}

// watch returns a check that the content is as it is now.
func (u Upload) watch() (unchanged func() error) {
	modified := func() (at time.Time) {
		if file, isFile := u.Content.(fs.File); isFile {
			if info, err := file.Stat(); err == nil {
				at = info.ModTime()
			}
		}
		return at
	}
	before := modified()
	return func() error {
		if more, _ := u.Content.ReadAt(make([]byte, 1), u.Size); more > 0 {
			return fmt.Errorf("%s goes on beyond its size of %d bytes: %w", u.Name, u.Size, errChanging)
		} else if !modified().Equal(before) {
			return fmt.Errorf("%s has changed while it was being read: %w", u.Name, errChanging)
		}
		return nil
	}
}

// awaitOutage returns once no post has been taking updates for so long, and says why.
func (n Nodes) awaitOutage(ctx context.Context, length time.Duration) error {
	for workedAt := time.Now(); sleep.For(ctx, min(length, time.Second)); {
		if s, err := n.Survey(ctx); s.Status.Accepting {
			workedAt = time.Now()
		} else if time.Since(workedAt) >= length {
			reason := cmp.Or(s.Status.Reason, fmt.Sprint(cmp.Or(err, errors.Join(s.Failures...))))
			return &tidecast.PublishError{Outcome: tidecast.Outcome{Verdict: tidecast.Unknown, Reason: fmt.Sprintf("no post has taken updates for %v: %s", length, reason)}}
		}
	}
	return nil
}

func (n Nodes) mayTakeLater(ctx context.Context, err error, patient bool) bool {
	if failed, ok := errors.AsType[*tidecast.PublishError](err); ok {
		return failed.RetryAfter > 0 || failed.Untaken && n.mayGetTheRole(ctx, patient)
	}
	return errors.Is(err, ErrUnreachable)
}

func (c *Client) isAccepting(ctx context.Context) bool {
	status, err := c.Status(ctx)
	return err == nil && status.Accepting
}

// putFile is one attempt. With answerLast it hears of no progress, and waits for as long as the post's status says that it works.
func (c *Client) putFile(ctx context.Context, u Upload, query string, answerLast bool, unchanged func() error, progress func(int64)) (_ tidecast.File, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	silent := time.AfterFunc(putSilence, func() { stop(silentFor(putSilence)) })
	defer func() { stop(nil); watcher.Wait(); silent.Stop() }()
	if answerLast {
		query += "&answer_last=true"
		watcher.Go(func() {
			for sleep.For(ctx, time.Second) {
				if c.isAccepting(ctx) {
					silent.Reset(putSilence)
				}
			}
		})
	}
	told := make(chan int64, 1)
	body := guardedEnd{u.Content, u.Size, func() { silent.Reset(putSilence) }, func() error {
		awaitLastPart(ctx, u.Size, told)
		if err := unchanged(); err != nil {
			stop(err)
		}
		return context.Cause(ctx)
	}}
	defer func() {
		if cause := context.Cause(ctx); errors.Is(cause, errChanging) {
			err = cause
		}
	}()
	answer, err := c.withKey(u.Key).open(ctx, http.MethodPut, filePath(u.Name)+"?progress=true&"+query, io.NewSectionReader(body, 0, u.Size))
	if err != nil {
		return tidecast.File{}, err
	}
	defer func() { _ = answer.Close() }()
	for lines := json.NewDecoder(answer); ; silent.Reset(putSilence) {
		var line apiwire.PutProgress
		if err := lines.Decode(&line); err != nil {
			return tidecast.File{}, c.unreachable(ctx, err)
		}
		select {
		case <-told:
		default:
		}
		told <- line.Accepted
		if progress(line.Accepted); line.Failure != nil {
			return tidecast.File{}, &tidecast.PublishError{Outcome: line.Failure.Native()}
		} else if line.File != nil {
			return *line.File, nil
		}
	}
}

func awaitLastPart(ctx context.Context, size int64, told <-chan int64) {
	for accepted := int64(0); !files.OnlyLastPartIsLeft(size, accepted); {
		select {
		case accepted = <-told:
		case <-time.After(proxySilence):
			return
		case <-ctx.Done():
			return
		}
	}
}

// guardedEnd gives its last byte, which completes the put, only if mayEnd allows it.
type guardedEnd struct {
	io.ReaderAt
	size   int64
	onRead func()
	mayEnd func() error
}

func (g guardedEnd) ReadAt(into []byte, offset int64) (int, error) {
	g.onRead()
	if before := g.size - 1 - offset; before > 0 {
		into = into[:min(int64(len(into)), before)]
	} else if err := g.mayEnd(); err != nil {
		return 0, err
	}
	return g.ReaderAt.ReadAt(into, offset)
}
