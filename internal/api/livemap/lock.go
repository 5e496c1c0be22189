package livemap

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path"
	"runtime"
	"strings"
)

// OnAndroid also knows the build for Linux when it runs there. Loopback is then open to apps that nobody has vetted.
func OnAndroid() bool { return runtime.GOOS == "android" || os.Getenv("ANDROID_DATA") != "" }

// tokenForPage is empty for a page that is open to all.
func tokenForPage(lock bool, token string) (string, error) {
	switch {
	case !lock:
		return "", nil
	case token == "":
		return "", errors.New("any app on this tablet could read the map and dismiss orders: give the node and the map a token with --token-file, or accept that with --lock=false")
	}
	return token, nil
}

// pageKey opens the map and nothing else, so that a crew's browser need not hold the node's token.
func pageKey(token string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("tidecast map page"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// pageLink has the key in its fragment, which a browser sends to nobody.
func pageLink(address, token string) string {
	if token == "" {
		return "http://" + address + "/"
	}
	return "http://" + address + "/#key=" + pageKey(token)
}

// locked asks for the token or its key. Only the page's own files, which say nothing of the site, are open to all.
func locked(token string, next http.Handler) http.Handler {
	if token == "" {
		return next
	}
	key := []byte(pageKey(token))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given := []byte(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if !hmac.Equal(given, key) && !hmac.Equal(given, []byte(token)) && !isPageFile(r.URL.Path) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "the map is locked: open the link that it printed when it started, or send the node's token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func isPageFile(name string) bool {
	_, err := fs.Stat(page, path.Join("page", path.Clean(name)))
	return err == nil || name == "/names.js"
}
