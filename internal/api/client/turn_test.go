package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/meshtest"
)

func TestAReaderOfAnswersKeepsToThePost(t *testing.T) {
	t.Parallel()
	var site fakeSite
	home, spare := site.node(t, "home", "post"), site.node(t, "spare", "spare")
	var read []string
	err := Nodes{spare.Client, home.Client}.Current().Subscribe(meshtest.Context(t), tidecast.Cursor{}, func(updates []tidecast.Update) error {
		if read = append(read, string(updates[0].Body)); len(read) == 2 {
			return io.EOF
		}
		spare.become("post", 2) // and the first has not heard of it
		return nil
	})
	if !errors.Is(err, io.EOF) || !slices.Equal(read, []string{"home", "spare"}) {
		t.Errorf("it read from %q: %v", read, err)
	}
}

func TestAFileIsGotFromTheSpareOnceThePostHasFrozen(t *testing.T) {
	t.Parallel()
	frozen := make(chan struct{})
	isFrozen := func() bool {
		select {
		case <-frozen:
			return true
		default:
			return false
		}
	}
	home := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" && !isFrozen() {
			_, _ = io.WriteString(w, `{"site":"site","role":"post","term":1,"accepting":true}`)
			return
		} else if !isFrozen() {
			close(frozen)
		}
		<-t.Context().Done()
	}))
	t.Cleanup(home.Close)
	spare := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(apiwire.FileHeader, `{"size":8}`)
		_, _ = fmt.Fprintf(w, `{"site":"site","role":%q,"term":2,"accepting":%t}`, map[bool]string{false: "spare", true: "post"}[isFrozen()], isFrozen())
	}))
	t.Cleanup(spare.Close)
	file, err := Nodes{New(home.Listener.Addr().String(), ""), New(spare.Listener.Addr().String(), "")}.Current().OpenFile(meshtest.Context(t), "plan")
	if err != nil || file.Size != 8 || !isFrozen() {
		t.Errorf("it opened %v: %v", file, err)
	}
}

func TestAReaderLeavesANodeThatIsCutOffForThePost(t *testing.T) {
	t.Parallel()
	var site fakeSite
	home, spare := site.node(t, "home", "post"), site.node(t, "spare", "spare")
	var read []string
	err := Nodes{spare.Client, home.Client}.Any().Subscribe(meshtest.Context(t), tidecast.Cursor{}, func(updates []tidecast.Update) error {
		if read = append(read, string(updates[0].Body)); len(read) == 2 {
			return io.EOF
		}
		spare.status.Store(&tidecast.Status{Site: "site", Role: "spare", Term: 1, PostContact: tidecast.CutOff})
		return nil
	})
	if !errors.Is(err, io.EOF) || !slices.Equal(read, []string{"spare", "home"}) {
		t.Errorf("it read from %q: %v", read, err)
	}
}

func TestARemovalInDoubtIsRetriedOrSaidToBe(t *testing.T) {
	t.Parallel()
	const unknown, refused = `{"verdict":"unknown","reason":"alone","retry_after_s":1}`, `{"verdict":"refused","reason":"no"}`
	const later = `{"verdict":"refused","reason":"wait","retry_after_s":1}`
	gone, _ := json.Marshal(apiwire.NewProblem(tidecast.ErrNoFile))
	for want, answers := range map[string][]string{
		"<nil>":                            {unknown, string(gone)},
		"not known whether removed: no":    {unknown, refused},
		"not known whether removed: alone": {later, unknown},
		"no":                               {refused},
		tidecast.ErrNoFile.Error():         {string(gone)},
	} {
		var asked atomic.Int32
		var firstKey atomic.Value
		post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			key := r.Header.Get("Idempotency-Key")
			if firstKey.CompareAndSwap(nil, key); answers[0] == unknown && (key == "" || key != firstKey.Load()) {
				t.Errorf("an attempt has the key %q, and the first had %q", key, firstKey.Load())
			}
			w.WriteHeader(http.StatusGatewayTimeout)
			_, _ = io.WriteString(w, answers[asked.Add(1)-1])
		}))
		if err := (Nodes{New(post.Listener.Addr().String(), "")}).RemoveFile(meshtest.Context(t), "plan", time.Minute); fmt.Sprint(err) != want {
			t.Errorf("after %q it gave %v, want %s", answers, err, want)
		}
		post.Close()
	}
}

func TestAReaderTurnsOnlyToANodeThatIsAhead(t *testing.T) {
	t.Parallel()
	tablet := func(term uint32, contact string) tidecast.Status {
		return tidecast.Status{Role: "tablet", Term: term, PostContact: contact}
	}
	post := func(term uint32, accepting bool) tidecast.Status {
		return tidecast.Status{Role: "post", Term: term, Accepting: accepting, Uptime: 60, PostContact: tidecast.PostHeard}
	}
	nodes := Nodes{New("own", ""), New("other", "")}
	for _, c := range []struct {
		own, other     tidecast.Status
		stream, answer int
	}{
		{tablet(1, tidecast.PostHeard), post(1, true), 0, 1},
		{tablet(1, tidecast.CutOff), post(1, true), 1, 1},
		{tablet(1, tidecast.CutOff), tablet(1, tidecast.PostHeard), 1, 1},
		{tidecast.Status{Role: "tablet", Term: 1, PostContact: tidecast.CutOff, Delivered: 5}, tablet(1, tidecast.PostHeard), 1, 0},
		{tablet(1, tidecast.CutOff), tidecast.Status{Role: "tablet", Term: 1, PostContact: tidecast.PostHeard, HistoryMissing: 900}, 1, 0},
		{tablet(2, tidecast.PostHeard), post(1, false), 0, 0},
		{post(1, false), tablet(2, tidecast.PostHeard), 1, 1},
		{post(2, false), post(1, true), 0, 1},
		{post(1, true), post(2, true), 0, 1},
	} {
		s, err := nodes.judge([]*answer{{status: c.own}, {status: c.other}})
		stream, reply := nodes.Any().nextAfter(nodes[0], s), nodes.Current().nextAfter(nodes[0], s)
		if err != nil || stream != nodes[c.stream] || reply != nodes[c.answer] {
			t.Errorf("from a %s in term %d, beside a %s in term %d, a stream goes to %s and an answer to %s: %v",
				c.own.Role, c.own.Term, c.other.Role, c.other.Term, stream.address(), reply.address(), err)
		}
	}
}

func TestAReaderLeavesANodeThatDoesNotKnowItsTermForOneInALaterTerm(t *testing.T) {
	t.Parallel()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			_, _ = io.WriteString(w, `{"site":"site","role":"post","term":1,"accepting":true}`)
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(apiwire.NewProblem(&tidecast.UnknownTermError{}))
	}))
	t.Cleanup(old.Close)
	promoted := new(fakeSite).node(t, "promoted", "post")
	promoted.become("post", 2)
	promoted.contact.term.Store(2) // so that a survey waits for it on a busy machine
	reader := Nodes{New(old.Listener.Addr().String(), ""), promoted.Client}.Any()
	reader.StopAtUnknownTerm = true
	if err := reader.Subscribe(meshtest.Context(t), tidecast.Cursor{}, func([]tidecast.Update) error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}
