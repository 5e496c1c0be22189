package sim

import (
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
)

// The spare is no neighbour of the post, whose disk is lost. Node 6 acknowledges on the losing side of a split, and node 4 on the winning.
func TestAnExportSaysWhoAcknowledgedAndWhenAfterASplitAndATakeover(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 7, links: [`+fastCore+`, [2,3,400], [3,4,400], [3,5,400], [1,6,400]], duration: 80s, load: [{pps: 0.2}, {at: 6s, pps: 0}],
		events: [{at: 4500ms, do: partition, nodes: [3, 4, 5]}, {at: 14s, do: power_loss, nodes: [0]}, {at: 15s, do: promote, spare: 3}, {at: 40s, do: heal}]`, Options{UrgentEvery: 1})
	for node := range run.hosts {
		idleCrew(run, node)
	}
	type step struct {
		node  int
		order string
	}
	want := map[step]time.Time{}
	acknowledge := func(at float64, node, nth int) {
		runUntil(t, run, at)
		h := run.hosts[node]
		orders, _ := h.node.Ledger().Read(ledger.Cursor{}, 2, nil)
		h.acknowledge(&orders[nth])
		h.stir()
		want[step{node, beginningOf(&orders[nth])}] = h.timeOfDay()
	}
	acknowledge(2, 5, 0)
	acknowledge(7, 6, 0)
	acknowledge(10, 6, 1) // that order is stranded
	acknowledge(35, 4, 0)
	runUntil(t, run, 80)
	stick := vfs.NewSim(0)
	if err := run.Export(3, stick); err != nil {
		t.Fatal(err)
	}
	rows := 0
	run.ordersOn(stick, func(order *ledger.Update, r rollcall.Receipt) {
		rows++
		at, did := want[step{int(r.Member.ID), beginningOf(order)}]
		if late := r.NoLaterThan.Sub(at); did != (r.State == rollcall.Acknowledged) || did && (late < 0 || late > 2*time.Second) {
			t.Errorf("order %d, acknowledged at %v, has node %d as %s at %v", order.Cursor.Seq, at, r.Member.ID, listedAs[r.State], r.NoLaterThan)
		}
	})
	if rows != 2*6 {
		t.Errorf("it has %d rows", rows)
	}
}
