package livemap

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tidecast/internal/host/handed"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/porttest"
)

const lockToken = "sixteen-letters-"

func startLocked(t *testing.T) (address string) {
	address, _ = startWith(t, Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, State: holding(t, ""), Lock: true}, "127.0.0.1:0")
	return address
}

func pageKey(token string) string { return keyFor("page", token) }

func TestOnAndroidTheMapIsLockedOrDoesNotStart(t *testing.T) {
	t.Setenv("ANDROID_DATA", "/data")
	if got, err := newKeys(Config{Lock: OnAndroid(), Token: lockToken}); got.crew != pageKey(lockToken) || !got.isLocked {
		t.Errorf("the page's key is %q, %v", got.crew, err)
	}
	if _, err := newKeys(Config{Lock: OnAndroid()}); err == nil {
		t.Error("it starts with no token")
	}
}

func TestOtherAppsCannotReadALockedMapOrDismissOnIt(t *testing.T) {
	t.Parallel()
	address := startLocked(t)
	for given, want := range map[string]int{"": 401, pageKey(""): 401, pageKey(lockToken): 200, lockToken: 200} {
		for path, method := range map[string]string{"/changes": http.MethodGet, "/dismiss": http.MethodPost} {
			if got := statusWith(t, given, method, address+path); got != want {
				t.Errorf("%s with %q: %d", path, given, got)
			}
		}
	}
}

func TestALockedPageSaysSoAndRemembersItsLink(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	address := startLocked(t)
	tab := browsertest.Open(t, link(address, "", ""))
	tab.Await("The map is locked.")
	for _, step := range [][2]string{{pageKey(lockToken), "Features: 1."}, {pageKey("a wrong one"), "The map is locked."}, {"", "Features: 1."}} {
		tab.Visit("about:blank")
		tab.Visit(link(address, "", step[0]))
		tab.Await(step[1])
	}
}

func TestAMapLendsItsNodesTokenToNoOtherProgram(t *testing.T) {
	t.Parallel()
	address, _ := startWith(t, Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, State: holding(t, "")}, "127.0.0.1:0")
	for path, method := range map[string]string{"/dismiss": http.MethodPost, "/send": http.MethodPost, "/position": http.MethodPost, "/base/copied": http.MethodPut} {
		if got := statusWith(t, "", method, address+path); got != http.StatusUnauthorized {
			t.Errorf("%s with no key: %d", path, got)
		}
	}
	if got := statusWith(t, pageKey(lockToken), http.MethodPost, address+"/dismiss"); got != http.StatusOK {
		t.Errorf("with the key: %d", got)
	}
	if got := statusWith(t, "", http.MethodGet, address+"/changes"); got != http.StatusOK {
		t.Errorf("a crew that lacks the key is not shown its orders: %d", got)
	}
}

func TestAPageThatCannotSendSaysSoBeforeItIsNeeded(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	address, _ := startWith(t, Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, State: holding(t, "")}, "127.0.0.1:0")
	tab := browsertest.Open(t, "about:blank")
	for _, step := range []struct {
		key   string
		warns bool
	}{{"", true}, {pageKey(lockToken), false}, {pageKey("a wrong one"), true}, {"", false}} {
		tab.Visit("about:blank")
		tab.Visit(link(address, "", step.key))
		tab.Await("Features: 1.")
		if text := tab.Value("document.body.innerText"); strings.Contains(text, "cannot send an SOS") != step.warns {
			t.Errorf("with the key %q, the page says %q", step.key, text)
		}
	}
}

func statusWith(t *testing.T, key, method, address string) int {
	request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address, strings.NewReader("{}"))
	request.Header.Set("Authorization", "Bearer "+key)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	return response.StatusCode
}

func TestAProgramThatTakesAStoppedMapsPortGetsNoKey(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	config := Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, State: holding(t, ""), Lock: true}
	address, stop := startWith(t, config, porttest.Reserve(t))
	browsertest.Open(t, link(address, "", pageKey(lockToken))).Await("Features: 1.")
	stop()
	sent := make(chan string, 1)
	other := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/changes" {
			select {
			case sent <- strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "):
			default:
			}
		}
	})}
	listener, err := handed.Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = other.Serve(listener) }()
	taken := <-sent
	_ = other.Close()
	if address, _ = startWith(t, config, "127.0.0.1:0"); statusWith(t, taken, http.MethodPost, address+"/dismiss") == http.StatusOK {
		t.Error("what the open page sent to the other program is still good")
	}
}

func TestTheMapAnswersOnlyToItsOwnMachinesNames(t *testing.T) {
	t.Parallel()
	address := startLocked(t)
	for host, want := range map[string]int{"localhost": 200, "LocalHost.": 200, "map.localhost": 200, "[::1]": 200, "evil.example": 403, "10.0.0.1": 403} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address, nil)
		request.Host, request.Close = strings.Replace(address, "127.0.0.1", host, 1), true
		if response, err := http.DefaultClient.Do(request); err != nil || response.Body.Close() != nil || response.StatusCode != want {
			t.Errorf("%s: %v, %v", host, response, err)
		} else if want == http.StatusOK && response.Request.Response == nil {
			t.Errorf("the page is served as %s, and would keep its key there", host)
		}
	}
}
