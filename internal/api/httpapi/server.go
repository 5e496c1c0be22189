// Package httpapi serves a node to local programs over HTTP.
package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/book"
	"tidecast/internal/base/site"
	"tidecast/internal/host/handed"
)

// DefaultAddress is where a node serves, and where clients look for it.
const DefaultAddress = "127.0.0.1:7380"

const (
	maxRoster = 16 << 20
	// lastAnswers is how long a server that is stopping gives its clients to take them.
	lastAnswers = 2 * time.Second
)

var errStopping = errors.New("the node is stopping")

// Server is a node's HTTP API.
type Server struct {
	// Calls lists the calls for help that stand. It is set before Serve.
	Calls func(context.Context) ([]apiwire.Call, error)

	routes    *http.ServeMux
	node      *tidecast.Node
	listener  net.Listener
	door      *door
	token     string
	origins   []Origin
	challenge challenge

	keylessPatience time.Duration
}

// Listen binds the address. Anywhere but on loopback it needs a token. Web pages from the origins may call it as any program does.
func Listen(node *tidecast.Node, address, token string, origins ...Origin) (*Server, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if token == "" && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("serving HTTP on %s, which is not loopback, needs a token: see --token-file", resolved)
	}
	if err := CheckToken(token); err != nil {
		return nil, err
	}
	listener, err := handed.Listen(resolved.String())
	if err != nil {
		return nil, err
	}
	s := &Server{routes: http.NewServeMux(), node: node, listener: listener, door: newDoor(), token: token, origins: origins, keylessPatience: keylessPatience}
	s.Calls = func(context.Context) ([]apiwire.Call, error) { return nil, errors.ErrUnsupported }
	s.routes.Handle("POST /v1/updates", strictly(s.publishOne, tidecast.MaxUpdate, "urgent", "subject", "subject_from", "expires", "remove", "as_of", "stamp", "to", "new"))
	s.routes.Handle("POST /v1/updates/batch", strictly(s.publishMany, maxBatchBytes, "format", "urgent", "subject", "subject_from", "expires", "to"))
	s.routes.Handle("POST /v1/updates/stream", strictly(s.publishStream, math.MaxInt64,
		"format", "publisher", "sent", "urgent", "new", "named", "subject", "subject_from", "expires", "may_lose_label", "skips", "to"))
	s.routes.Handle("POST /v1/waiting", strictly(answering(s.reportWait), 0, "waited_s"))
	s.routes.Handle("GET /v1/updates", strictly(s.asMember(s.subscribe), 0, "format", "from", "after", "count", "urgent", "subject", "caught_up", "ends", "lastEventId"))
	s.routes.Handle("POST /v1/outbox", strictly(s.send, tidecast.MaxUpdate, "urgent", "subject", "new"))
	s.routes.Handle("POST /v1/outbox/keys", strictly(viewOf(s.drawReportKey), 0))
	s.routes.Handle("GET /v1/outbox", strictly(viewOf(node.Outbox), 0))
	s.routes.Handle("GET /v1/outbox/{id}", strictly(answering(s.awaitReport), 0))
	s.routes.Handle("GET /v1/orders", strictly(viewOf(node.Orders), 0))
	s.routes.Handle("GET /v1/orders/{order}", strictly(aboutOrder(s.receipts), 0, "most"))
	s.routes.Handle("POST /v1/orders/{order}/ack", strictly(aboutOrder(s.acknowledge), 0))
	s.routes.Handle("GET /v1/acknowledgements", strictly(viewOf(node.Acknowledgements), 0))
	s.routes.Handle("GET /v1/calls", strictly(answering(s.calls), 0))
	s.routes.Handle("GET /v1/heard", strictly(s.heard, 0, "once"))
	s.routes.Handle("GET /v1/state", strictly(s.asMember(s.state), 0, "subject", "watch"))
	s.routes.Handle("GET /v1/files", strictly(s.listFiles, 0))
	s.routes.Handle("GET /v1/files/{name}", strictly(aboutFile(s.getFile), 0))
	s.routes.Handle("PUT /v1/files/{name}", strictly(aboutFile(s.putFile), math.MaxInt64, "sha256", "new", "progress", "answer_last"))
	s.routes.Handle("DELETE /v1/files/{name}", strictly(aboutFile(s.removeFile), 0))
	s.routes.Handle("PUT /v1/files/{name...}", aboutFile(nil)) // which says why a name cannot be empty, or have a slash
	s.routes.Handle("GET /v1/published", strictly(answering(s.published), 0, "publisher", "after"))
	s.routes.Handle("GET /v1/status", strictly(viewOf(node.Status), 0))
	s.routes.Handle("GET /v1/overview", strictly(zipped(answering(s.overview)), 0, "most", "state", "name", "sort"))
	s.routes.Handle("POST /v1/promote", s.command(s.promote))
	s.routes.Handle("POST /v1/min-rate", strictly(s.command(s.setMinRate), 0, "pps"))
	s.routes.Handle("DELETE /v1/min-rate", strictly(s.command(func(*http.Request) error { return node.ResetMinRate() }), 0))
	s.routes.Handle("PUT /v1/book", strictly(s.command(s.setBook), book.MaxSize))
	s.routes.Handle("DELETE /v1/book", strictly(s.command(func(r *http.Request) error { return node.SetBook(r.Context(), nil) }), 0))
	s.routes.Handle("GET /v1/level", strictly(answering(s.siteLevel), 0))
	s.routes.Handle("POST /v1/level", strictly(s.command(s.raiseLevel), maxRoster))
	s.routes.Handle("GET /v1/challenge", strictly(viewOf(s.setChallenge), 0))
	s.routes.Handle("GET /v1/terms/{key}", strictly(answering(s.tenure), 0))
	s.routes.Handle("GET /v1/holder", strictly(answering(s.holder), 0, "cursor", "key"))
	s.routes.Handle("GET /v1/members", strictly(viewOf(node.Members), 0))
	s.routes.Handle("POST /v1/appoint", strictly(s.signed(node.Appoint), site.AppointmentSize))
	s.routes.Handle("POST /v1/revoke", strictly(s.signed(node.Revoke), site.MaxRevocation))
	s.routes.Handle("POST /v1/republish", strictly(s.command(s.republish), 0, "post", "dismiss"))
	s.routes.Handle("POST /v1/roster", strictly(s.signed(node.SetRoster), maxRoster))
	s.routes.Handle("POST /v1/lease", strictly(answering((&leases{byName: map[string]*lease{}}).ask), 0, "name", "holder"))
	s.routes.Handle("POST /v1/cursors", strictly(s.giveCursors, math.MaxInt64))
	s.routes.Handle("GET /metrics", metricsHandler(s))
	addPage(s.routes)
	return s, nil
}

// asMember tells a reader whose node this is, so that it can still tell its own orders when another node stands in.
func (s *Server) asMember(read http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(apiwire.MemberHeader, strconv.FormatUint(uint64(s.node.Number()), 10))
		read(w, r)
	}
}

// Addr is the host:port that was bound.
func (s *Server) Addr() string { return s.listener.Addr().String() }

// Serve answers requests until ctx ends. It then answers those that are publishing, since a proxy would turn a cut
// connection into an invitation to send them again.
func (s *Server) Serve(ctx context.Context) error {
	requests, endRequests := context.WithCancelCause(context.Background())
	defer endRequests(nil)
	server := &http.Server{
		Handler:           untilClientLeaves(requests, guard(s.token, s.origins, s.door.keepRoomForUrgent(s.routes))),
		BaseContext:       func(net.Listener) context.Context { return requests },
		ConnState:         s.door.track,
		ConnContext:       withConnection,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener{s.listener}) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	endRequests(errStopping)
	grace, cancel := context.WithTimeout(context.Background(), lastAnswers)
	defer cancel()
	_, _, _ = server.Shutdown(grace), server.Close(), <-failed // whoever is left is cut off
	return nil
}

// coded is an error that has its own code. Any other gets the code of a failed read.
type coded struct {
	code int
	error
}

func badRequest(err error) error { return coded{http.StatusBadRequest, err} }

// refused is an error that is answered as an Outcome, since the request has changed nothing.
type refused struct{ error }

// answering serves a request that has one answer.
func answering[T any](ask func(*http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		answer, err := ask(r)
		if own, ok := errors.AsType[coded](err); ok {
			fail(w, own.code, own.error)
		} else if own, ok := errors.AsType[refused](err); ok {
			refuse(w, own.error)
		} else if err != nil {
			fail(w, readErrorCode(err), err)
		} else {
			replyAtLength(w, r, answer)
		}
	}
}

// replyAtLength refuses a long answer while slow clients hold the memory for those. Only a GET has one, so nothing has changed.
func replyAtLength(w http.ResponseWriter, r *http.Request, answer any) {
	text := encodeAnswer(w, answer)
	if len(text) > ownBytes && r.Method == http.MethodGet {
		memory, err := longAnswers.join(0)
		if err == nil {
			defer memory.leave()
			err = memory.take(r.Context(), min(int64(len(text)), answerBytes))
		}
		if err != nil {
			w.Header().Set("Retry-After", "1")
			fail(w, http.StatusServiceUnavailable, err)
			return
		}
	}
	writeAnswer(w, http.StatusOK, text)
}

// viewOf serves what the node knows. A node that cannot say answers 503.
func viewOf[T any](look func() (T, error)) http.HandlerFunc {
	return answering(func(*http.Request) (T, error) { return look() })
}

func reply(w http.ResponseWriter, code int, answer any) {
	writeAnswer(w, code, encodeAnswer(w, answer))
}

func encodeAnswer(w http.ResponseWriter, answer any) []byte {
	text, _ := json.Marshal(answer) // every answer encodes
	if text = append(text, '\n'); w.Header().Get("Content-Encoding") == "gzip" {
		var packed bytes.Buffer
		zip := gzip.NewWriter(&packed)
		_, _ = zip.Write(text) // a buffer takes all
		_ = zip.Close()
		text = packed.Bytes()
	}
	return text
}

func writeAnswer(w http.ResponseWriter, code int, text []byte) {
	w.Header().Set("Content-Type", "application/json")
	// With its length, an answer is whole even while the node reads on, and the live page can pace itself.
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(code)
	_, _ = w.Write(text) // fails only if the client has gone
}

// zipped has reply compress an answer that is long and is asked for often, if the client takes that.
func zipped(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Add("Vary", "Accept-Encoding"); slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip") {
			w.Header().Set("Content-Encoding", "gzip")
		}
		next(w, r)
	}
}

func fail(w http.ResponseWriter, code int, err error) { reply(w, code, apiwire.NewProblem(err)) }
