package livemap

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/api/names"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/hostname"
)

//go:embed page
var page embed.FS

var errUnsettled = errors.New("it may have been sent, and trying again will not send it twice")

// errSpent has the page try again under a new key.
var errSpent = errors.New("an earlier order had that key")

// server answers the page, and the Android app.
type server struct {
	follower
	outbox         *outbox
	locator        *locator
	baseMaps       *baseMaps
	keys           keys
	afterDismissal func()
}

func (s server) routes() http.Handler {
	files, _ := fs.Sub(page, "page") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /names.js", names.Script)
	mux.HandleFunc("GET /changes", s.changes)
	mux.HandleFunc("GET /orders", func(w http.ResponseWriter, r *http.Request) {
		reply(w, s.atlas.list(s.atlas.earlier(r.FormValue("words"))))
	})
	mux.HandleFunc("GET /messages", s.notices)
	mux.HandleFunc("GET /ringing", s.serveRinging)
	mux.HandleFunc("GET /photos/{digest}", s.node.servePhoto)
	mux.HandleFunc("POST /position", s.locator.take)
	mux.Handle("POST /dismiss", action(s.dismiss))
	mux.HandleFunc("POST /keys", s.serveKey)
	mux.Handle("POST /send", action(s.send))
	s.baseMaps.mount(mux)

	doors := http.NewServeMux()
	doors.Handle("/", s.keys.forCrew(mux))
	doors.HandleFunc("GET /open/{ticket}/{name}", s.openFile)
	doors.Handle("/dispatch/", s.keys.forDispatcher(dispatcher{s.follower}.routes()))
	guarded := http.NewCrossOriginProtection().Handler(doors) // or any web page could dismiss an order
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A web page that has pointed its own name at 127.0.0.1 still sends that name.
		named := url.URL{Host: r.Host}
		if !hostname.IsOwn(r.Context(), named.Hostname()) {
			http.Error(w, "the host must be localhost", http.StatusForbidden)
			return
		} else if r.URL.Path == "/" && named.Hostname() != "127.0.0.1" { // a key that is kept for another name could go to a program on [::1]
			http.Redirect(w, r, "http://"+net.JoinHostPort("127.0.0.1", named.Port())+r.URL.RequestURI(), http.StatusFound)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data: blob:; frame-ancestors 'none'")
		w.Header().Set("Tidecast-Run", s.keys.run)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store") // or Back could show an old picture as live
		guarded.ServeHTTP(w, r)
	})
}

func (s server) changes(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64) // 0 asks for everything
	s.vet()
	c := s.atlas.changes(r.FormValue("edition"), after)
	standing := len(c.Alerts)
	call, isRemoved := s.atlas.ownCall()
	sent := s.outbox.forPage(s.atlas.member())
	c.Alerts = slices.DeleteFunc(c.Alerts, func(a alert) bool { return a.Leave == held })
	reply(w, struct {
		changes
		condition
		Alerts      []listed  `json:"alerts,omitzero"`
		Held        int       `json:"alerts_held,omitzero"` // which comes with Alerts
		Here        fix       `json:"here,omitzero"`
		Sent        []message `json:"sent,omitzero"`
		CallRemoved bool      `json:"sos_removed,omitzero"`
		Call        ownCall   `json:"sos,omitzero"`
		Spent       []string  `json:"spent,omitzero"`
		MayBeAt     time.Time `json:"may_be_at,omitzero"`
	}{
		c, s.health.condition(c.Seq), s.atlas.list(c.Alerts), standing - len(c.Alerts), s.locator.last(),
		sent, isRemoved, call.among(sent), s.spent(r.Form["tried"]), s.atlas.picture.MayBeAt(),
	})
}

// dismiss takes the texts that the user saw, by key.
func (s server) dismiss(_ context.Context, seen map[string]string) error {
	s.atlas.dismiss(seen)
	s.afterDismissal()
	return nil
}

// send takes a second press of SOS for the same call, unless it adds something, or comes much later or after an answer. It never takes the call's words away.
func (s server) send(ctx context.Context, d draft) error {
	here := s.locator.last()
	published, isRemoved := s.atlas.ownCall()
	if call, stands := s.outbox.standingCall(s.atlas.member()); stands && d.Kind == crew.SOS && !isRemoved {
		d.Text = cmp.Or(strings.TrimSpace(d.Text), call.Text)
		isAnswered := len(published.Answers) > 0 && published.among(s.outbox.copy()).Made == call.Time.UnixMilli()
		if d.Text == call.Text && !isAnswered && (call.Placed || !here.IsValid()) && (call.waits() || call.isFresh()) {
			return s.outbox.awaitKept(ctx, call.Key)
		}
	}
	m, err := d.message(here)
	if err != nil {
		return err
	}
	if m.Member = s.atlas.member(); d.Kind != crew.Note {
		s.atlas.dismiss(map[string]string{removalKey: removalNotice(alert{}).Text})
	}
	if err := s.outbox.add(m); err != nil {
		return err
	}
	return s.outbox.awaitKept(ctx, m.Key)
}

// action serves a request in JSON. The page shows any error as it is.
func action[T any](do func(context.Context, T) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request T
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, longestEvent)).Decode(&request)
		if err == nil {
			err = do(r.Context(), request)
		}
		if errors.Is(err, errUnsettled) || errors.Is(err, errUnkept) {
			http.Error(w, err.Error(), http.StatusGatewayTimeout)
		} else if errors.Is(err, errSpent) {
			http.Error(w, err.Error(), http.StatusConflict)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

func reply(w http.ResponseWriter, answer any) {
	w.Header().Set("Content-Type", "application/json")
	_ = encode(w, answer) // fails only if the page has gone
}
