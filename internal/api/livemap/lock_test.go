package livemap

import (
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
)

const lockToken = "sixteen-letters-"

func startLocked(t *testing.T) (address string) {
	address, _ = startWith(t, Config{Node: newFakeNodeWith(t, lockToken), Token: lockToken, State: holding(t, ""), Lock: true}, "127.0.0.1:0")
	return address
}

func pageKey(token string) string { return keyFor("page", token) }

func TestOnAndroidTheMapIsLockedOrDoesNotStart(t *testing.T) {
	t.Setenv("ANDROID_DATA", "/data")
	if got, err := newKeys(Config{Lock: OnAndroid(), Token: lockToken}); got.crew != pageKey(lockToken) {
		t.Errorf("the page's key is %q, %v", got.crew, err)
	}
	if _, err := newKeys(Config{Lock: OnAndroid()}); err == nil {
		t.Error("it starts with no token")
	}
	t.Setenv("ANDROID_DATA", "")
	if got, err := newKeys(Config{Lock: OnAndroid(), Token: lockToken}); got.crew != "" || err != nil {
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
	tab := browsertest.Open(t, link(address, "", ""))
	tab.Await("The map is locked.")
	for _, step := range [][2]string{{pageKey(lockToken), "Features: 1."}, {pageKey("a wrong one"), "The map is locked."}, {"", "Features: 1."}} {
		tab.Do(chromedp.Navigate("about:blank"), chromedp.Navigate(link(address, "", step[0])))
		tab.Await(step[1])
	}
}
