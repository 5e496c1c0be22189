package sim

import "testing"

// The post's only neighbours are 1, 2 and 3.
const mast = `nodes: 9, spares: [8], links: [[0,1,400], [0,2,400], [0,3,400], [1,4,400], [2,5,400], [3,6,400], [4,5,400], [5,6,400], [4,7,400], [6,8,400], [7,8,400]], `

func TestAPromotionGivesAPublisherAPostWhenTheMastFallsAtThePeak(t *testing.T) {
	t.Parallel()
	run := start(t, mast+`duration: 35s, load: [{pps: 600}, {at: 6s, pps: 5}], events: [{at: 6s, do: power_loss, nodes: [0, 1, 2, 3]}, {at: 21s, do: promote, spare: 8}]`, Options{StandIn: true})
	if posts := keepsPromises(t, run, 1000).Posts; posts.Changes != 1 || *posts.LossToAcceptanceS > 25 {
		t.Errorf("%+v", posts)
	}
}

func TestAnUrgentReportGetsAPostOnceThePanelIsBack(t *testing.T) {
	t.Parallel()
	run := start(t, mast+`duration: 75s, load: [{pps: 5}, {at: 4s, pps: 0}], reports: [{at: 10s, urgent: true, nodes: [5]}],
		events: [{at: 6s, do: power_loss, nodes: [0, 1, 2, 3]}, {at: 60s, do: restart, nodes: [1, 2]}]`, Options{StandIn: true})
	if keepsPromises(t, run, 10); len(reportsAt(t, run, 7)) != 1 {
		t.Error("it was not published")
	}
}

func TestATentThatLosesItsLinkKeepsTheRoleWhileItsPublisherIsServed(t *testing.T) {
	t.Parallel()
	run := start(t, mast+`duration: 50s, load: [{pps: 5}], events: [{at: 6s, do: partition, nodes: [0, 1, 2, 3]}, {at: 45s, do: heal}]`, Options{StandIn: true})
	if posts := keepsPromises(t, run, 200).Posts; posts.Changes != 0 {
		t.Errorf("%+v", posts)
	}
}

func TestAnUrgentReportBeyondALongSplitMakesNoBranchAndIsNotLost(t *testing.T) {
	t.Parallel()
	run := start(t, mast+`duration: 125s, load: [{pps: 2}], reports: [{at: 10s, urgent: true, nodes: [5]}],
		events: [{at: 6s, do: partition, nodes: [0, 1, 2, 3]}, {at: 100s, do: heal}]`, Options{StandIn: true})
	if posts := keepsPromises(t, run, 240).Posts; posts.Changes != 0 || len(reportsAt(t, run, 7)) != 1 {
		t.Errorf("%+v", posts)
	}
}
