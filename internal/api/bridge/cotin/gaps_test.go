package cotin

import (
	"context"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestOffersThatAnotherBridgeHasPublishedHoldUpNoOthers(t *testing.T) {
	post := client.New(meshtest.Start(t, 3).Nodes[0].HTTP, "")
	w := watchGroups(newBarn(t).open().Outbox, nil)
	var heard []*bridge.Message
	for _, uid := range []string{"a", "b", "c", "d"} {
		heard = append(heard, &bridge.Message{Subject: uid, Body: []byte(uid)})
		w.Add(heard[len(heard)-1])
	}
	w.OpenStream(0)
	if err := w.Save(); err != nil || !heard[3].IsOffered() {
		t.Fatalf("they are not offered: %v", err)
	}
	w.CloseStream(0)
	w.Drop([]*bridge.Message{heard[0], heard[2]})

	for _, left := range []*bridge.Message{heard[1], heard[3]} {
		ctx, stop := context.WithCancel(meshtest.Context(t))
		stream := w.OpenStream(0)
		report := stream.Report
		stream.Report = func(a tidecast.Attempt) {
			if report(a); a.Verdict == tidecast.Accepted || strings.Contains(a.Reason, "of this publisher") {
				stop()
			}
		}
		err := post.Publish(ctx, stream)
		stop()
		if w.CloseStream(0); !left.Accepted {
			t.Fatalf("%s is held up: %v", left.Subject, err)
		}
	}
}
