package livemap

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/api/picture"
	"tidecast/internal/host/sleep"
)

const ringingPatience = 25 * time.Second

// ringing lists the alerts that should sound once they have leave.
func (a *atlas) ringing() []alert {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	return a.board.panel()
}

// serveRinging lets the Android app sound for orders while no page runs. It answers once they differ from what the app knows.
func (f follower) serveRinging(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), ringingPatience)
	defer cancel()
	for {
		f.vet()
		alerts := slices.DeleteFunc(f.atlas.ringing(), func(a alert) bool { return !a.Leave.sounds() })
		var all []byte
		for _, one := range alerts {
			all = fmt.Appendln(all, one.Key, one.Astray, one.Leave, one.isHeard(), one.Text)
		}
		tag := strconv.Quote(picture.Digest(all))
		if w.Header().Set("ETag", tag); tag != r.Header.Get("If-None-Match") {
			w.Header().Set("Content-Type", "text/plain; charset=utf-8")
			w.Header().Set("Tidecast-Count", strconv.Itoa(len(alerts)))
			if len(alerts) > 0 {
				_, _ = io.WriteString(w, f.atlas.list(alerts[:1])[0].headline()) // fails only if the app has gone
			}
			return
		}
		if !sleep.For(ctx, retryGap) {
			w.WriteHeader(http.StatusNotModified)
			return
		}
	}
}

func (l listed) headline() string {
	words := l.Text
	if l.Cancels != "" {
		words = "CANCELLED: " + l.Cancels
	}
	if l.MayBeOlder && l.Sender == "" {
		words += ". It may have changed or ended"
	} else if l.MayRepeat {
		words += ". It may be an old one, sent again"
	} else if l.MayBeOlder {
		words += ". It may be an old report, sent again"
	}
	if l.Astray != "" {
		return strings.ToUpper(l.Astray) + ": " + words
	} else if l.isHeard() {
		return words + ". It is not known to have reached the post."
	}
	return words
}
