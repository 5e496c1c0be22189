package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/meshtest"
)

// Each promotion is newer than the last, so one that is repeated could outrank the operator's later word at another node.
func TestACommandIsRepeatedOnlyIfItsProofWasTurnedAway(t *testing.T) {
	folder := meshtest.New(t, 3).Nodes[0].Config.Dir
	for code, want := range map[int]int32{http.StatusConflict: 1, http.StatusForbidden: promoteTries} {
		var commands atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var answer any = apiwire.Challenge{Text: fmt.Sprint("challenge ", commands.Load()), Folder: folder}
			if r.Method == http.MethodPost {
				commands.Add(1)
				w.WriteHeader(code)
				answer = apiwire.Problem{Reason: "no"}
			}
			_ = json.NewEncoder(w).Encode(answer)
		}))
		err := New(node.Listener.Addr().String(), "").Promote(t.Context())
		if node.Close(); err == nil || err.Error() != "no" || commands.Load() != want {
			t.Errorf("after %d it was sent %d times, and gave %v", code, commands.Load(), err)
		}
	}
}
