package livemap

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
)

const lockToken = "sixteen-letters-"

func startLocked(t *testing.T) (address string) {
	fake := newFakeNode(t)
	fake.change(func() { fake.texts, fake.token = []string{point("a")}, lockToken })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	file, ended := holding(t, ""), make(chan error)
	go func() { ended <- run(ctx, node{fake.address, lockToken}, file, listener, lockToken) }()
	t.Cleanup(func() {
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

func TestOnAndroidTheMapIsLockedOrDoesNotStart(t *testing.T) {
	t.Setenv("ANDROID_DATA", "/data")
	if got, err := tokenForPage(OnAndroid(), lockToken); got != lockToken {
		t.Errorf("the page's token is %q, %v", got, err)
	}
	if _, err := tokenForPage(OnAndroid(), ""); err == nil {
		t.Error("it starts with no token")
	}
	t.Setenv("ANDROID_DATA", "")
	if got, err := tokenForPage(OnAndroid(), lockToken); got != "" || err != nil {
		t.Errorf("a spare's token, which is for the network, locks its crew out: %v", err)
	}
}

func TestOtherAppsCannotReadALockedMapOrDismissOnIt(t *testing.T) {
	t.Parallel()
	address := startLocked(t)
	for given, want := range map[string]int{"": 401, pageKey(""): 401, pageKey(lockToken): 200, lockToken: 200} {
		for path, method := range map[string]string{"/changes": http.MethodGet, "/dismiss": http.MethodPost} {
			request, _ := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, strings.NewReader("{}"))
			request.Header.Set("Authorization", "Bearer "+given)
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			if _ = response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s with %q: %s", path, given, response.Status)
			}
		}
	}
}

func TestALockedPageSaysSoAndRemembersItsLink(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	address := startLocked(t)
	tab := browsertest.Open(t, pageLink(address, ""))
	tab.Await("The map is locked.")
	for _, step := range [][2]string{{lockToken, "Features: 1."}, {"a wrong one", "The map is locked."}, {"", "Features: 1."}} {
		tab.Do(chromedp.Navigate("about:blank"), chromedp.Navigate(pageLink(address, step[0])))
		tab.Await(step[1])
	}
}
