package livemap

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func call(t *testing.T, method, address, key, body string) (code int, answer string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+key)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func TestOnlyThePostsOperatorCanDispatch(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	const order = `{"key":"a","text":"Go"}`
	mapOf := func(config Config) (string, keys) {
		config.State = holding(t, "")
		k, _ := newKeys(config) // as an earlier run made them
		address, _ := startWith(t, config, "127.0.0.1:0")
		return address + "/dispatch/order", k
	}
	post, posts := mapOf(Config{Node: mesh.Nodes[0].HTTP})
	locked, lockeds := mapOf(Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, Lock: true})
	tablet, tablets := mapOf(Config{Node: mesh.Nodes[1].HTTP})
	for _, c := range []struct{ address, key, body, want string }{
		{post, "", order, "401"}, {post, tablets.dispatcher, order, "401"}, {locked, lockeds.crew, order, "401"},
		{tablet, tablets.dispatcher, order, "400 this node is not"},
		{post, posts.dispatcher, `{"key":"a","text":" "}`, "400 an order has 1 to 4000 letters"},
		{post, posts.dispatcher, `{"key":"../a","text":"Go"}`, "400 it needs a key"},
	} {
		if code, answer := call(t, http.MethodPost, c.address, c.key, c.body); !strings.HasPrefix(fmt.Sprint(code, " ", answer), c.want) {
			t.Errorf("%+v got %d %s", c, code, answer)
		}
	}
	for accepted, ctx := 0, meshtest.Context(t); accepted < 2 && sleep.For(ctx, 10*time.Millisecond); {
		if code, _ := call(t, http.MethodPost, post, posts.dispatcher, order); code == http.StatusOK {
			accepted++
		}
	}
	if state, err := mesh.Nodes[0].State(meshtest.Context(t), ""); err != nil || state.Cursor.Seq != 1 {
		t.Errorf("an order that was sent twice left the state %+v, %v", state, err)
	}
}

func newFakeNodeWith(t *testing.T, token string) (address string) {
	fake := newFakeNode(t)
	fake.change(func() { fake.texts, fake.token = []string{point("a")}, token })
	return fake.address
}

func TestTheDispatcherRemovesOnlyWhatWasChosen(t *testing.T) {
	a := newAtlas()
	pair := `{"type":"FeatureCollection","features":[` + unit("b", "B", 5, 51) + "," + point("C") + `]}`
	a.apply(labelled(t, 1, `"subject":"one"`, unit("a", "A", 5, 51)))
	a.apply(labelled(t, 2, `"subject":"two"`, pair))
	for target, want := range map[string]string{"id a": "remove=true&subject=one", "id b": `"geometry":null,"id":"b"`, "update 2.1": `"geometry":null,"id":"tidecast-`} {
		var got string
		ctx := servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			got = r.URL.RawQuery + string(body)
			reply(w, struct{}{})
		}))
		if err := (dispatcher{follower{node: sourceAt("127.0.0.1:0"), atlas: a}}).remove(ctx, removal{Key: "k", Target: target}); !strings.Contains(fmt.Sprint(got, err), want) {
			t.Errorf("for %s it sent %q, %v", target, got, err)
		}
	}
}

func TestAnOrderIsCalledNotSentOnlyIfNoTryMayHaveSentIt(t *testing.T) {
	for _, c := range []struct {
		codes []int
		want  string
	}{{[]int{503, 504, 200}, "<nil>"}, {[]int{503, 409}, "Conflict"}, {[]int{504, 503, 409}, errUnsettled.Error() + ": Conflict"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx := servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				code := c.codes[0]
				c.codes = c.codes[1:]
				w.WriteHeader(code)
				reply(w, map[int]apiwire.Outcome{
					503: {Verdict: tidecast.Refused, RetryAfter: 1}, 504: {Verdict: tidecast.Unknown}, 409: {Verdict: tidecast.Refused, Reason: "Conflict"}, 200: {Verdict: tidecast.Accepted},
				}[code])
			}))
			d := dispatcher{follower{sourceAt("127.0.0.1:0"), newAtlas(), &health{}}}
			if err := d.order(ctx, newOrder{Key: "k", Text: "Go"}); fmt.Sprint(err) != c.want {
				t.Errorf("got %v, not %s", err, c.want)
			}
		})
	}
}

func TestTheAppIsToldOfOrdersUntilTheyAreAcknowledgedOrExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, tag := newAtlas(), ""
		for _, step := range []struct {
			change func()
			want   string
		}{
			{func() {}, "200 0 "},
			{func() {
				a.expect(ownOrder{subject: "mine"}, true)
				a.apply(labelled(t, 1, `"urgent":true,"subject":"mine"`, "Mine"))
			}, "304  "},
			{func() { a.apply(labelled(t, 2, `"urgent":true,"subject":"s"`, "<b>Go</b>")) }, "200 1 <b>Go</b>"},
			{func() { a.apply(labelled(t, 3, `"urgent":true,"subject":"s","removed":true`, "")) }, "200 1 CANCELLED: <b>Go</b>"},
			{func() { dismissAll(a) }, "200 0 "},
			{func() { a.apply(labelled(t, 4, `"urgent":true,"subject":"t","expires_s":10`, "Stay")) }, "200 1 Stay"},
			{func() {}, "200 0 "},
		} {
			answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/ringing", nil)
			request.Header.Set("If-None-Match", tag)
			time.AfterFunc(time.Second+time.Millisecond, step.change) // between two looks
			routes(a, &health{}, nil).ServeHTTP(answer, request)
			if got := fmt.Sprint(answer.Code, " ", answer.Header().Get("Tidecast-Count"), " ", answer.Body); got != step.want {
				t.Errorf("the app got %q, not %q", got, step.want)
			}
			tag = answer.Header().Get("ETag")
		}
	})
}

func TestWordsThatAreKeptToBeLookedUpBringBackNoOrder(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	a := newAtlas()
	order := func(seq uint64) update {
		return update{Seq: seq, Cursor: cursorAt(seq, 1), Urgent: true, Text: fmt.Sprint("Order ", seq, strings.Repeat(".", longestAlert))}
	}
	const count = 2 * mostBoardBytes / longestAlert
	for seq := range uint64(count) {
		a.apply(order(seq + 1))
		dismissAll(a)
	}
	a.apply(order(1))
	if found := a.earlier(fmt.Sprint("ORDER ", count-500, ".")); len(found) != 1 || len(a.ringing()) > 0 || a.board.bytes > mostBoardBytes {
		shown, _ := json.Marshal(a.ringing())
		t.Errorf("it finds %d, takes %d bytes, and shows %.100s", len(found), a.board.bytes, shown)
	}
}

// Such a post takes a key that it does not know only if that is said to be new.
func TestTheDispatcherSendsAnOrderAtAPostThatLacksOldHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saidNew []bool
		codes := []int{503, 504, 200, 200, 200}
		ctx := servedBy(t.Context(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			code := codes[len(saidNew)]
			saidNew = append(saidNew, r.URL.Query().Has("new"))
			w.WriteHeader(code)
			reply(w, map[int]apiwire.Outcome{503: {Verdict: tidecast.Refused, RetryAfter: 1}, 504: {Verdict: tidecast.Unknown}, 200: {Verdict: tidecast.Accepted}}[code])
		}))
		f := follower{sourceAt("127.0.0.1:0"), newAtlas(), &health{}}
		draw := func(isLacking bool) (key string) {
			answer := httptest.NewRecorder()
			f.health.status.OnlyNewKeys = isLacking
			server{follower: f}.serveKey(answer, &http.Request{PostForm: url.Values{"order": {"Go"}}})
			_ = json.Unmarshal(answer.Body.Bytes(), &key) // an empty key is refused
			return key
		}
		drawn := draw(true)
		for _, key := range []string{drawn, drawn, draw(false)} {
			if err := (dispatcher{f}).order(ctx, newOrder{Key: key, Text: "Go"}); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(saidNew, []bool{true, true, false, false, false}) {
			t.Errorf("it said that the key was new at %v of its tries", saidNew)
		}
	})
}
