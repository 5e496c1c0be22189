package sim

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
	"tidecast/internal/testkit/longtest"
)

func TestARestartedPostFindsItsOrderBehindManyAlarms(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [0,3,400]], duration: 90s, load: [{pps: 1}, {at: 2s, pps: 0}],
		reports: [{at: 3s, until: 70s, every: 130ms, bytes: 16, urgent: true}],
		events: [{at: 75s, do: crash, nodes: [0]}, {at: 76s, do: restart, nodes: [0]}]`, Options{StandIn: true, UrgentEvery: 1})
	if runUntil(t, run, 89); len(run.hosts[0].node.RollCall().Newest(0)) == 0 {
		t.Error("it lists no order")
	}
}

func TestATabletThatIsFarBehindFetchesOrdersThatItForgotInACrash(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 4, links: [`+fastCore+`, [2,3,40]], duration: 60s, load: [{pps: 300}],
		events: [{at: 30s, do: crash, nodes: [0, 3]}, {at: 32s, do: restart, nodes: [0, 3]}]`, Options{StandIn: true, UrgentEvery: 2000, MinRate: 300})
	boat := run.hosts[3]
	boat.acknowledger = acknowledger{unseen: new(ledger.Update), lookAt: time.Hour}
	run.ReadUrgent(3)
	runUntil(t, run, 31)
	order := boat.acknowledger.unseen.Cursor
	if err := errors.Join(shorten(boat.disk.files, firstBook, 0), shorten(boat.disk.files, secondBook, 0)); err != nil {
		t.Fatal(err)
	}
	runUntil(t, run, 50)
	if order.Seq <= boat.node.Ledger().Delivered() {
		t.Fatalf("the tablet is not behind order %d", order.Seq)
	}
	for _, roll := range run.hosts[0].node.RollCall().Newest(0) {
		if roll.Cursor.Seq <= order.Seq && roll.States[2] == rollcall.Missing {
			t.Errorf("it is missing for order %d", roll.Cursor.Seq)
		}
	}
	err := errors.New("no answer")
	boat.node.RollCall().Acknowledge(boat.clock(), order, func(answer error) { err = answer })
	boat.stir()
	if runUntil(t, run, 55); err != nil {
		t.Error(err)
	}
}
