package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"tidecast/internal/api/apiwire"
)

const (
	// exposedHeaders are those of an answer that a page could not otherwise read.
	exposedHeaders   = "Idempotency-Key, Retry-After, ETag, Content-Range, " + apiwire.FileHeader + ", " + apiwire.ResumeHeader
	preflightSeconds = "600"
)

var defaultPorts = map[string]string{"http": ":80", "https": ":443"}

// Origin is where a web page came from, as a browser writes it.
type Origin string

// ParseOrigins takes origins as a person copies them from an address bar.
func ParseOrigins(typed ...string) (origins []Origin, _ error) {
	for _, text := range typed {
		plain := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/")
		u, err := url.Parse(plain)
		if err != nil || u.Hostname() == "" || plain != u.Scheme+"://"+u.Host || strings.HasSuffix(plain, ":") ||
			strings.ContainsFunc(plain, func(r rune) bool { return r == '*' || r > unicode.MaxASCII }) {
			return nil, fmt.Errorf("%.80q is no origin: want one such as https://app.example or http://localhost:3000, in ASCII, with no path and no *", text)
		}
		origins = append(origins, Origin(strings.TrimSuffix(plain, defaultPorts[u.Scheme])))
	}
	return origins, nil
}

// shareWith lets the page that made a request read its answer, if the operator has named its origin. It never allows
// credentials, so a page must know the token itself, and cannot borrow the password that its user gave to the live page.
func shareWith(origins []Origin, w http.ResponseWriter, r *http.Request) (named bool) {
	origin := r.Header.Get("Origin")
	if named = slices.Contains(origins, Origin(origin)); named {
		w.Header().Set("Access-Control-Allow-Origin", origin)
		w.Header().Set("Access-Control-Expose-Headers", exposedHeaders)
		w.Header().Set("Vary", "Origin")
	}
	return named
}

// isPreflight tells of a browser that asks leave for a request. It sends no token with that.
func isPreflight(r *http.Request) bool {
	return r.Method == http.MethodOptions && r.Header.Get("Access-Control-Request-Method") != ""
}

func allowPreflight(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Methods", r.Header.Get("Access-Control-Request-Method"))
	w.Header().Set("Access-Control-Allow-Headers", r.Header.Get("Access-Control-Request-Headers"))
	w.Header().Set("Access-Control-Allow-Private-Network", "true")
	w.Header().Set("Access-Control-Max-Age", preflightSeconds)
	w.WriteHeader(http.StatusNoContent)
}
