package uplink

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

// keepFor links a tablet that is cut off to a keeper for a minute.
func keepFor(tablet, keeper *rig, loses func(piece int) bool) {
	pieces := 0
	out, back := new(deafLinks), new(deafLinks)
	tablet.config.Outbox, keeper.config.Outbox = out, back
	tablet.Joined(0, 0, keeper.config.Identity.Member)
	keeper.Joined(0, 0, tablet.config.Identity.Member)
	for now := time.Duration(0); now < time.Minute; now += reviewGap {
		tablet.Wake(now)
		for _, message := range out.sent[0] {
			if pieces++; !loses(pieces) {
				keeper.Heard(now, 0, message)
			}
		}
		keeper.Wake(now)
		for _, message := range back.sent[0] {
			tablet.Heard(now, 0, message)
		}
		out.sent[0], back.sent[0] = nil, nil
	}
}

func (r *rig) keptOf(sender *rig) (counts []int) {
	for _, report := range New(0, r.config).custody.reportsOf(lane{Sender: sender.config.Identity.ID}) {
		counts = append(counts, report.count)
	}
	return counts
}

func TestAKeeperSavesRoutineReportsInOrderThoughItDropsAPiece(t *testing.T) {
	tablet, keeper := newRig(t, 1), newRig(t, 2)
	must(t, tablet.send(Report{Body: make([]byte, 2000)}), tablet.send(Report{}))
	if keepFor(tablet, keeper, func(piece int) bool { return piece == 2 }); !slices.Equal(keeper.keptOf(tablet), []int{3, 1}) {
		t.Errorf("it has reports of %v pieces", keeper.keptOf(tablet))
	}
}

func TestAKeeperWithNoRoomForAReportGetsNoneBehindIt(t *testing.T) {
	tablet, keeper := newRig(t, 1), newRig(t, 2)
	keeper.config.Quota = 1 << 20
	must(t, tablet.send(Report{}), tablet.send(Report{Body: make([]byte, packet.MaxValue)}), tablet.send(Report{}))
	if keepFor(tablet, keeper, func(int) bool { return false }); !slices.Equal(keeper.keptOf(tablet), []int{1}) {
		t.Errorf("it has reports of %v pieces", keeper.keptOf(tablet))
	}
}
