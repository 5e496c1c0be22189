package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"tidecast/internal/api/apiwire"
)

// AskCursors sends each byte of asks as a request for the post's cursor, without waiting for answers. A node that
// is not the post keeps them until it is. It returns why the connection ended.
func (c *Client) AskCursors(caller context.Context, asks io.Reader, take func(apiwire.GivenCursor)) error {
	const patience = 3 * apiwire.CursorBeat
	ctx, stop := context.WithCancelCause(caller)
	defer stop(nil)
	silent := time.AfterFunc(callTime, func() { stop(errSilent) })
	defer silent.Stop()
	body, err := c.open(ctx, http.MethodPost, "/v1/cursors", asks)
	if errors.Is(err, errSilent) && c.isBehindProxy(caller) {
		return errors.New("a proxy holds the request for them, which has no end")
	} else if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	for answers := json.NewDecoder(watched{body, silent, patience}); ; {
		var given apiwire.GivenCursor
		if err := answers.Decode(&given); err != nil {
			return c.unreachable(ctx, err)
		}
		take(given)
	}
}
