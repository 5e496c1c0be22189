package cotout

import (
	"testing"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

func TestANewMemberSendsAndHearsNothingOfTheLastOnes(t *testing.T) {
	t.Parallel()
	ctx, mesh := meshtest.Context(t), meshtest.Start(t, 3)
	for next, want := range map[int]int{1: 1, 2: 0} {
		disk := bridgetest.NewSimDisk(1)
		runAt := func(node int) *courier {
			c := newCourier(&bridge.Bridge{Disk: disk, Notice: func(string) {}}, client.New(mesh.Nodes[node].HTTP, ""), func([]byte) {})
			c.load("cot-out")
			return c
		}
		stolen := runAt(1)
		stolen.identify(ctx)
		stolen.add(&errand{What: "Your emergency alert", Emergency: true, Report: tidecast.Report{Body: []byte(sosText()), Urgent: true}})
		stolen.refuse(&errand{What: "What you shared"}, "it is a file")
		stolen.save()
		c := runAt(next)
		c.handOver(ctx, &c.waiting.alarms)
		c.save()
		if sent, c := len(c.waiting.all()), runAt(next); sent != want || len(c.notices) != want {
			t.Errorf("node %d has been given %d reports, and its crew would hear %v", next, sent, c.notices)
		}
	}
}
