package httpapi

import (
	"crypto/rand"
	"errors"
	"net/http"
	"strings"
	"time"

	"tidecast"
)

// keylessPatience is how long the node goes on trying for a request that has no key. It ends well
// before a proxy's usual minute, whose 504 would invite the retry that this is to spare.
const keylessPatience = 30 * time.Second

var errKeylessTime = errors.New("the node has tried for as long as it does for a request with no key")

var unescape = strings.NewReplacer(`\"`, `"`, `\\`, `\`)

// givenKey reads Idempotency-Key, which its standard puts in quotes and most clients do not.
func givenKey(r *http.Request) string {
	key := r.Header.Get("Idempotency-Key")
	if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
		return unescape.Replace(key[1 : len(key)-1])
	}
	return key
}

// idempotencyKey gives the request's key, or draws one, and echoes it so that any request can be retried.
func idempotencyKey(w http.ResponseWriter, r *http.Request) (key string, drawn bool) {
	echo := r.Header.Get("Idempotency-Key")
	if key = givenKey(r); key == "" {
		key, drawn = rand.Text(), true
		echo = key
	}
	w.Header().Set("Idempotency-Key", echo)
	return key, drawn
}

func mayHaveTaken(o tidecast.Outcome) bool {
	return o.Verdict == tidecast.Accepted || o.Verdict == tidecast.Unknown && !o.Untaken
}

// withoutKey is the answer to a request that came with no key and has ended in o. Clients repeat a
// request on any 5xx, and this one would then publish again whatever of it is taken. A code of 0 is o's own.
func withoutKey(code int, o tidecast.Outcome, taken bool) (int, tidecast.Outcome) {
	switch {
	case o.Verdict == tidecast.Accepted:
	case !taken:
		o.Verdict = tidecast.Refused // there is no earlier attempt to be in doubt about
	default:
		o.Reason += "; to publish nothing twice, send it again with the Idempotency-Key of this answer"
		code, o.RetryAfter = http.StatusFailedDependency, 0
	}
	return code, o
}
