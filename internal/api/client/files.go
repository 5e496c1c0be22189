package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
)

func filePath(name string) string { return "/v1/files/" + url.PathEscape(name) }

// Files is tidecast.Node.Files. That may rightly take long, so it gives up only on a node that does not even give its status.
func (c *Client) Files(ctx context.Context) ([]tidecast.File, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for sleep.For(ctx, callTime) {
			if _, err := c.Status(ctx); errors.Is(err, ErrUnreachable) && !errors.Is(err, ErrBusy) {
				stop(silentFor(2 * callTime))
			}
		}
	}()
	list, err := await[apiwire.Files](ctx, c, http.MethodGet, "/v1/files", nil)
	return list.Files, err
}

// RemoveFile is tidecast.Node.RemoveFile at whichever of the nodes is the post. It retries for so long.
func (n Nodes) RemoveFile(ctx context.Context, name string, patience time.Duration) error {
	if err := tidecast.CheckFileName(name); err != nil {
		return err
	}
	key := rand.Text() // so that a retry takes no later version
	for began, inDoubt := time.Now(), false; ; sleep.For(ctx, askGap) {
		post, err := n.Best(ctx)
		if err == nil {
			_, err = askWithin[apiwire.Outcome](ctx, post.withKey(key), patience/2, http.MethodDelete, filePath(name), nil)
		}
		failed, answered := errors.AsType[*tidecast.PublishError](err)
		if err == nil || inDoubt && errors.Is(err, tidecast.ErrNoFile) {
			return nil
		} else if answered {
			err, inDoubt = errors.New(failed.Reason), inDoubt || failed.Verdict == tidecast.Unknown && !failed.Untaken
		} else if errors.Is(err, ErrUnreachable) && !errors.Is(err, errNoConnection) {
			inDoubt = true
		}
		if answered && !inDoubt { // a post that lacks history takes no key, and without one an attempt in doubt is the last
			key = ""
		}
		switch mayGoOn := ctx.Err() == nil && time.Since(began) < patience && (key != "" || !inDoubt); {
		case mayGoOn && answered && n.mayTakeLater(ctx, failed, false), mayGoOn && errors.Is(err, ErrUnreachable):
		case inDoubt:
			return fmt.Errorf("not known whether removed: %w", err)
		default:
			return err
		}
	}
}

// FileReader reads one version of a file, and reconnects by itself. If the file has been replaced or removed by then, or
// by a Seek, its reads return tidecast.ErrFileChanged.
type FileReader struct {
	tidecast.File
	offset int64
	body   io.ReadCloser // from offset, or nil
	open   func() (io.ReadCloser, error)
}

// OpenFile is tidecast.Node.OpenFile, and waits for a node that is down. Close the reader.
func (c *Client) OpenFile(ctx context.Context, name string) (*FileReader, error) {
	if err := tidecast.CheckFileName(name); err != nil {
		return nil, err
	}
	// Unlike a HEAD, this is told the reason for a refusal.
	answer, err := c.getPatiently(ctx, filePath(name), http.Header{"If-None-Match": {"*"}})
	if err != nil {
		return nil, err
	}
	r := new(FileReader)
	if err := errors.Join(answer.Body.Close(), json.Unmarshal([]byte(answer.Header.Get(apiwire.FileHeader)), &r.File)); err != nil {
		return nil, fmt.Errorf("%s does not describe the file: %w", c.address(), err)
	}
	r.Name, r.open = name, func() (io.ReadCloser, error) {
		answer, err := c.getPatiently(ctx, filePath(name), http.Header{"Range": {fmt.Sprintf("bytes=%d-", r.offset)}, "If-Match": {strconv.Quote(r.SHA256)}})
		if errors.Is(err, tidecast.ErrNoFile) {
			return nil, tidecast.ErrFileChanged
		} else if err != nil {
			return nil, err
		}
		if answer.StatusCode != http.StatusPartialContent {
			return nil, errors.Join(tidecast.ErrFileChanged, answer.Body.Close())
		}
		return answer.Body, nil
	}
	return r, nil
}

func (c *Client) getPatiently(ctx context.Context, path string, conditions http.Header) (*http.Response, error) {
	asker := *c
	for asker.conditions = conditions; ; time.Sleep(reconnectTime) {
		if err := c.chooseNode(ctx); err != nil {
			return nil, err
		}
		answer, err := asker.getUntilTurn(ctx, path)
		if err != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		} else if !errors.Is(err, ErrUnreachable) {
			c.trouble(nil)
			return answer, err
		}
		c.trouble(err)
	}
}

// getUntilTurn has no timer, since a file's bytes may rightly take any time. A frozen node shows in the surveys.
func (c *Client) getUntilTurn(ctx context.Context, path string) (*http.Response, error) {
	ctx, stop := context.WithCancelCause(ctx)
	go c.awaitTurn(ctx, stop)
	answer, err := c.request(ctx, http.MethodGet, path, nil)
	if err != nil {
		stop(nil)
		return nil, err
	}
	body := answer.Body
	answer.Body = closing{body, func() error { defer stop(nil); return body.Close() }}
	return answer, nil
}

// Read implements io.Reader.
func (r *FileReader) Read(into []byte) (n int, err error) {
	if r.offset >= r.Size {
		return 0, io.EOF
	}
	for n == 0 && len(into) > 0 {
		if r.body == nil {
			if r.body, err = r.open(); err != nil {
				return 0, err
			}
		}
		if n, err = r.body.Read(into); err != nil {
			_ = r.Close() // the next request is told of any cause
		}
	}
	r.offset += int64(n)
	return n, nil
}

// Seek implements io.Seeker.
func (r *FileReader) Seek(offset int64, whence int) (int64, error) {
	if offset += map[int]int64{io.SeekCurrent: r.offset, io.SeekEnd: r.Size}[whence]; offset < 0 {
		return r.offset, errors.New("that is before the file's start")
	}
	if offset == r.offset {
		return offset, nil
	}
	r.offset = offset
	return offset, r.Close()
}

// Close ends its connection.
func (r *FileReader) Close() (err error) {
	if r.body != nil {
		err, r.body = r.body.Close(), nil
	}
	return err
}
