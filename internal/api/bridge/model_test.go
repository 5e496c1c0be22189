package bridge

import (
	"tidecast/internal/testkit/bridgetest"
)

// modelSender is an outbox whose streams a test works by hand.
type modelSender struct {
	*Outbox
	*bridgetest.ModelStreams
}

func sending(o *Outbox, post *bridgetest.ModelPost) *modelSender {
	return &modelSender{o, bridgetest.NewModelStreams(o, post)}
}
