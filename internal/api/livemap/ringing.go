package livemap

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/host/sleep"
)

const ringingPatience = 25 * time.Second

// ringing lists the alerts that should sound.
func (a *atlas) ringing() []alert {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	return a.board.panel()
}

// serveRinging lets the Android app sound for orders while no page runs. It answers once they differ from what the app knows.
func (a *atlas) serveRinging(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), ringingPatience)
	defer cancel()
	for {
		alerts := a.ringing()
		var all []byte
		for _, one := range alerts {
			all = fmt.Appendln(all, one.Key, one.Astray, one.Text)
		}
		tag := strconv.Quote(digest(all))
		if w.Header().Set("ETag", tag); tag != r.Header.Get("If-None-Match") {
			w.Header().Set("Content-Type", "text/plain; charset=utf-8")
			w.Header().Set("Tidecast-Count", strconv.Itoa(len(alerts)))
			if len(alerts) > 0 {
				_, _ = io.WriteString(w, a.list(alerts[:1])[0].headline()) // fails only if the app has gone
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
	if l.Astray != "" {
		return strings.ToUpper(l.Astray) + ": " + words
	}
	return words
}
