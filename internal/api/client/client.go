// Package client speaks a node's HTTP API.
package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/hostname"
)

const (
	// callTime bounds a call that a running node answers at once.
	callTime = 5 * time.Second
	// reconnectTime is the pause before trying again a node that is down.
	reconnectTime = 100 * time.Millisecond
)

// ErrUnreachable marks a failure to reach the node, or to hear its answer.
var ErrUnreachable = errors.New("no answer from a node")

// errNoConnection is the ErrUnreachable of a request that was never sent.
var errNoConnection = fmt.Errorf("%w", ErrUnreachable)

// ErrBusy is the ErrUnreachable of a node that is there, and has no room for this request.
var ErrBusy = fmt.Errorf("%w", ErrUnreachable)

var errSilent = errors.New("it was silent")

func silentFor(wait time.Duration) error { return fmt.Errorf("%w for %v", errSilent, wait) }

// Client talks to one node. It is safe for concurrent use.
type Client struct {
	// Trouble, if set, hears why Subscribe is about to reconnect, and nil once it has connected.
	Trouble func(error)
	// Placed, if set, hears where a Subscribe stands, whenever that is not at an update that it delivered: as it starts
	// from tidecast.Latest, and as it passes over other subjects. One that starts from there later misses nothing. An error ends the Subscribe.
	Placed func(tidecast.Cursor) error
	// CaughtUp, if set, hears true when a SubscribeUrgent has delivered all that the node knows to be accepted, and false
	// when it must wait for more of that to be fetched, or has lost the node.
	CaughtUp func(bool)
	// StopAtUnknownTerm has Subscribe return a *tidecast.UnknownTermError. Otherwise it tells Trouble, and waits on.
	StopAtUnknownTerm bool
	// Subject, if set, has Subscribe pass over the updates whose subjects do not start with it.
	Subject string
	// PassedTo, if set, is a place that Placed was told of since the cursor that Subscribe is given, under the same Subject.
	PassedTo tidecast.Cursor

	// Transport, if set, takes the place of a connection for each request.
	Transport http.RoundTripper

	addresses     []string // see Nodes.Any
	among         Nodes    // whose addresses those are, or nil
	keepsToNewest bool     // see Nodes.Current
	token         string
	proof         []byte      // for a promotion
	key           string      // for a report
	conditions    http.Header // for a file
	contact       *contact
}

// contact is what a client and its copies have found out about their nodes.
type contact struct {
	turns  atomic.Uint32                   // to the next address
	term   atomic.Uint32                   // in its answer to the last survey, or 0
	status atomic.Pointer[tidecast.Status] // the last that any survey got, or nil
	member atomic.Pointer[uint32]          // the first node's number, or nil until that has answered a reader
	// gathers is set once a proxy seems to pass on only whole requests.
	gathers atomic.Bool
}

// New returns a client of the node at address, a host:port. The token may be empty.
func New(address, token string) *Client {
	return &Client{addresses: []string{address}, token: token, contact: new(contact)}
}

func (c *Client) address() string {
	return c.addresses[c.contact.turns.Load()%uint32(len(c.addresses))]
}

// open makes a request, and returns the body of a successful answer.
func (c *Client) open(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	response, err := c.request(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// request turns to the next address after any failure but a node's own refusal.
func (c *Client) request(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	turns := c.contact.turns.Load()
	response, err := c.requestOnce(ctx, method, path, body)
	if errors.Is(err, ErrUnreachable) && !errors.Is(err, context.Canceled) {
		c.contact.turns.CompareAndSwap(turns, turns+1)
	}
	return response, err
}

func (c *Client) requestOnce(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address()+path, body)
	if err != nil {
		return nil, err
	}
	if section, ok := body.(*io.SectionReader); ok {
		request.ContentLength = section.Size()
	}
	maps.Copy(request.Header, c.conditions)
	request.Header.Set(apiwire.NoticesHeader, "true")
	request.Header.Set(apiwire.LabelsHeader, "true")
	if c.key != "" {
		request.Header.Set("Idempotency-Key", c.key)
	}
	if c.proof != nil {
		request.Header.Set(apiwire.ProofHeader, hex.EncodeToString(c.proof))
	}
	response, err := c.RoundTrip(request)
	if err != nil {
		return nil, c.unreachable(ctx, err)
	}
	// A stream's answer holds its outcomes, whatever the code.
	if response.StatusCode == http.StatusOK || response.Header.Get("Content-Type") == apiwire.OutcomeLines || c.conditions != nil && slices.Contains(conditionalCodes, response.StatusCode) {
		return response, nil
	}
	defer func() { _ = response.Body.Close() }()
	var problem apiwire.Problem
	var outcome apiwire.Outcome
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<16)) // what is cut short is no JSON
	if (method == http.MethodDelete || c.key != "") && json.Unmarshal(text, &outcome) == nil && outcome.Verdict != "" {
		return nil, &tidecast.PublishError{Outcome: outcome.Native()}
	}
	if json.Unmarshal(text, &problem) != nil || problem.Reason == "" {
		if code := response.StatusCode; code == http.StatusTooManyRequests || code == http.StatusRequestTimeout {
			return nil, fmt.Errorf("%w at %s (a proxy answered %q)", ErrBusy, c.address(), response.Status)
		} else if code >= http.StatusInternalServerError {
			return nil, c.unreachable(ctx, fmt.Errorf("a proxy answered %q", response.Status))
		}
		return nil, foreignAnswer{c.address(), response.Status, response.StatusCode}
	}
	if code := response.StatusCode; code == http.StatusTooManyRequests || code == http.StatusServiceUnavailable && problem.Kind != apiwire.UnknownTerm {
		return nil, fmt.Errorf("%w at %s (%w)", ErrBusy, c.address(), problem.Native())
	}
	if response.StatusCode == http.StatusForbidden {
		return nil, forbiddenError{problem.Native()}
	}
	return nil, problem.Native()
}

var conditionalCodes = []int{http.StatusPartialContent, http.StatusNotModified, http.StatusPreconditionFailed}

// foreignAnswer is from a proxy, or from some other program.
type foreignAnswer struct {
	address, status string
	code            int
}

func (a foreignAnswer) Error() string {
	return fmt.Sprintf("%s answered %q, which no tidecast node would", a.address, a.status)
}

// forbiddenError is the refusal of a request that the node has not acted on, for want of a token or a proof.
type forbiddenError struct{ error }

// RoundTrip sends any request to the node, with the token. It gives that a connection of its own, which closing the answer's body closes.
// http.Client would not do: it reports a dead connection only once the request's body yields more.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme, request.URL.Host = "http", cmp.Or(request.URL.Host, c.address()); c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if c.Transport != nil {
		return c.Transport.RoundTrip(request)
	}
	connection, err := hostname.Dial(request.Context(), request.URL.Host, callTime)
	if err != nil {
		return nil, err
	}
	forget := context.AfterFunc(request.Context(), func() { _ = connection.Close() })
	hangUp := func() error { forget(); return connection.Close() }
	request.Close = true
	go func() { _ = request.Write(connection) }() // the answer, or its absence, tells of any failure
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		_ = hangUp()
		return nil, err
	}
	response.Body = closing{response.Body, hangUp}
	return response, nil
}

type closing struct {
	io.Reader
	close func() error
}

func (c closing) Close() error { return c.close() }

// unreachable prefers the cause of ctx's end, which shows on the connection only as its closing.
func (c *Client) unreachable(ctx context.Context, err error) error {
	kind := ErrUnreachable
	if inner, ok := errors.AsType[*net.OpError](err); ok {
		if err = inner.Err; inner.Op == "dial" {
			kind = errNoConnection
		}
	}
	return fmt.Errorf("%w at %s (%w)", kind, c.address(), cmp.Or(context.Cause(ctx), err))
}

// ask makes a request that is answered at once, with JSON.
func ask[T any](ctx context.Context, c *Client, method, path string, body []byte) (T, error) {
	return askWithin[T](ctx, c, callTime, method, path, body)
}

func askWithin[T any](ctx context.Context, c *Client, patience time.Duration, method, path string, body []byte) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, silentFor(patience))
	defer cancel()
	return await[T](ctx, c, method, path, body)
}

// await is ask for an answer that may take any time.
func await[T any](ctx context.Context, c *Client, method, path string, body []byte) (answer T, _ error) {
	text, err := c.open(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	defer func() { _ = text.Close() }()
	if err := json.NewDecoder(text).Decode(&answer); err != nil {
		return answer, c.unreachable(ctx, err)
	}
	return answer, nil
}

// withKey is the client whose requests carry that Idempotency-Key.
func (c *Client) withKey(key string) *Client {
	keyed := *c
	keyed.key = key
	return &keyed
}

// Status asks what the node knows.
func (c *Client) Status(ctx context.Context) (tidecast.Status, error) {
	return ask[tidecast.Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Overview asks how the site's tablets are. It is nil unless the node is the post.
func (c *Client) Overview(ctx context.Context) (*tidecast.Overview, error) {
	return ask[*tidecast.Overview](ctx, c, http.MethodGet, "/v1/overview", nil)
}
