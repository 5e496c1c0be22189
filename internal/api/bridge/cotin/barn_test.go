package cotin

import (
	"testing"

	"tidecast/internal/api/bridge"
	"tidecast/internal/testkit/bridgetest"
)

// barn is a simulated folder and a model post, for one bridge after another.
type barn struct {
	t    *testing.T
	disk *bridgetest.SimDisk
	post *bridgetest.ModelPost
}

func newBarn(t *testing.T) *barn {
	return &barn{t, bridgetest.NewSimDisk(1), bridgetest.NewModelPost(t)}
}

// sender is an outbox whose streams a test works by hand.
type sender struct {
	*bridge.Outbox
	*bridgetest.ModelStreams
}

func (s *barn) open() sender {
	o := (&bridge.Bridge{Disk: s.disk, Notice: func(string) {}}).NewOutbox(bridge.EventsGroup)
	return sender{o, bridgetest.NewModelStreams(o, s.post)}
}
