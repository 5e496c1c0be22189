package bridge

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/longtest"
)

func TestAnOfferThatCannotLieInAPostsMissingHistoryGoesAsNew(t *testing.T) {
	longtest.Only(t)
	taken := make(chan struct{}, 1)
	post := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/status":
			_ = json.NewEncoder(w).Encode(tidecast.Status{Accepting: true, Delivered: 70_000, HistoryMissing: 1})
		case r.URL.Query().Get("new") == "true":
			sleep.Wake(taken)
		default:
			_ = http.NewResponseController(w).EnableFullDuplex()
			w.Header().Set("Content-Type", apiwire.OutcomeLines)
			fmt.Fprintln(w, `{"verdict":"unknown","untaken":true,"reason":"this key may have been used","retry_after_s":0.1}`)
			_ = http.NewResponseController(w).Flush()
		}
	}))
	defer post.Close()
	o := newShed(t).start()
	o.delivered = 70_000
	o.addAll("alert")
	o.Offer(0)
	_ = o.Save() // it goes to a post that has been lost
	defer InBackground(t.Context(), func(ctx context.Context) { o.sendLanes(ctx, client.New(post.Listener.Addr().String(), "")) })()
	<-taken
}
