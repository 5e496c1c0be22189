package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
)

func TestASubscriberGivesUpAConnectionThatHasNoHeartbeat(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	tunnel := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer tunnel.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*longestSilence)
	defer cancel()
	c, noticed := New(tunnel.Listener.Addr().String(), ""), false
	c.Trouble = func(err error) {
		if noticed = errors.Is(err, errSilent); noticed {
			cancel()
		}
	}
	if err := c.Subscribe(ctx, tidecast.Cursor{}, func([]tidecast.Update) error { return nil }); !noticed {
		t.Errorf("it waited until %v", err)
	}
}
