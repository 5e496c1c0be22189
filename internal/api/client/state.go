package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
)

// State is tidecast.Node.State. It reconnects by itself.
func (c *Client) State(ctx context.Context, prefix string) (state tidecast.State, err error) {
	err = c.readState(ctx, prefix, false, func(event tidecast.Event) error {
		state.Add(event)
		return nil
	})
	return state, err
}

// Watch hands take the events of tidecast.Node.Watch. It reconnects by itself, and then starts with a Reset.
// It returns on ctx's end, take's error or a refusal.
func (c *Client) Watch(ctx context.Context, prefix string, take func(tidecast.Event) error) error {
	return c.readState(ctx, prefix, true, take)
}

func (c *Client) readState(ctx context.Context, prefix string, watch bool, take func(tidecast.Event) error) error {
	r := stateReader{take: take, watch: watch}
	err := c.keepListening(ctx, fmt.Sprintf("/v1/state?watch=%t%s", watch, subjectFilter(prefix)), func(header http.Header, body io.Reader) error {
		return r.read(bufio.NewReader(body), func(u *tidecast.Update) { c.addressToOwnCrew(u, header) })
	})
	return cmp.Or(err, r.err)
}

// keepListening connects again until read returns nil.
func (c *Client) keepListening(ctx context.Context, path string, read func(http.Header, io.Reader) error) error {
	for {
		err := c.listen(ctx, path, func(header http.Header, body io.Reader) error {
			c.trouble(nil)
			return read(header, body)
		})
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !errors.Is(err, ErrUnreachable):
			return err
		}
		c.trouble(err)
		sleep.For(ctx, reconnectTime)
	}
}

type stateReader struct {
	take         func(tidecast.Event) error
	err          error // take's
	watch, given bool  // given says that take has something to forget
}

// read returns nil once no more is wanted.
func (r *stateReader) read(lines *bufio.Reader, address func(*tidecast.Update)) error {
	for more := r.pass(tidecast.Event{Kind: tidecast.Reset}); more; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return err
		}
		if data, found := bytes.CutPrefix(line, []byte("data:")); found {
			event, err := apiwire.ParseEvent(data)
			if err != nil {
				return err
			}
			address(&event.Update)
			more = r.pass(event)
		}
	}
	return nil
}

func (r *stateReader) pass(event tidecast.Event) (more bool) {
	if gives := event.Kind != tidecast.Reset; gives || r.given {
		r.given, r.err = gives, r.take(event)
	}
	return r.err == nil && (r.watch || event.Kind != tidecast.Exact)
}
