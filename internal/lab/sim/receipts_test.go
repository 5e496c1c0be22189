package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/rollcall"
)

const receiptsSite = `nodes: 6, spares: [1], links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [1,3,400], [2,3,400], [3,4,400], [4,5,100]], `

func TestReceiptsSurviveASplitPowerCutsAndATakeover(t *testing.T) {
	t.Parallel()
	run := start(t, receiptsSite+`duration: 20s, radio: {loss: 0.03}, load: [{at: 0s, pps: 10}, {at: 7s, pps: 0}, {at: 17s, pps: 1}],
		events: [{at: 7500ms, do: partition, nodes: [4, 5]}, {at: 9s, do: power_loss, nodes: [0, 4, 5]}, {at: 10s, do: restart, nodes: [4, 5]}, {at: 18s, do: heal}]`,
		Options{StandIn: true, UrgentEvery: 5})
	const orders, tablets = 14, 4 // besides the two posts
	if got := keepsPromises(t, run, 60).Receipts; got.Received < orders*tablets || got.Acknowledged < 5 {
		t.Errorf("%+v", got)
	}
}

func TestAReceiptThatDiesWithARelayIsSentAgain(t *testing.T) {
	t.Parallel()
	// Tablet 4 has no way on for what tablet 5 acknowledges, and then loses it.
	run := start(t, receiptsSite+`duration: 15s, load: [{at: 0s, pps: 10}, {at: 3s, pps: 0}],
		events: [{at: 9s, do: partition, nodes: [4, 5]}, {at: 10s, do: power_loss, nodes: [4]}, {at: 11s, do: restart, nodes: [4]}, {at: 11s, do: heal}]`,
		Options{StandIn: true, UrgentEvery: 5})
	runUntil(t, run, 9)
	boat := run.hosts[5]
	for _, roll := range run.hosts[0].node.RollCall().Newest(0) {
		boat.acknowledge(&roll.Update)
	}
	boat.stir()
	if got := keepsPromises(t, run, 25).Receipts; got.Acknowledged < 6 {
		t.Errorf("%+v", got)
	}
}

func TestThePostAsksAboutAnOldOrderWhenSomebodyDoes(t *testing.T) {
	t.Parallel()
	run := start(t, receiptsSite+`duration: 25s, load: [{at: 0s, pps: 20}, {at: 3s, pps: 0}], events: [{at: 0s, do: partition, nodes: [5]}, {at: 10s, do: heal}]`,
		Options{StandIn: true, UrgentEvery: 2})
	for i, want := range []rollcall.State{rollcall.Missing, rollcall.Received} {
		runUntil(t, run, float64(20+3*i))
		post := run.hosts[0]
		first, _ := post.node.Ledger().ReadPastNumber(&ledger.Progress{OnlyUrgent: true}, 0, ledger.Cursor{}, 1)
		if roll, err := post.node.RollCall().Ask(post.clock(), new(ledger.OrderSearch), first[0].Cursor); err != nil || roll.States[4] != want {
			t.Errorf("asked %d times before, the post has %v, %v", i, roll.States, err)
		}
		post.stir()
	}
}

func TestATabletThatIsBehindGivesNoReceiptUntilItHasTheOrder(t *testing.T) {
	t.Parallel()
	run := start(t, receiptsSite+`duration: 6s, load: [{at: 0s, pps: 250}]`, Options{StandIn: true, UrgentEvery: 200, MinRate: 250})
	if got := keepsPromises(t, run, 1000).Receipts; got.Received < 25 {
		t.Errorf("%+v", got)
	}
}

func TestATabletAnswersForOrdersThatItShedAndForgotInAPowerCut(t *testing.T) {
	t.Parallel()
	options := withQuotas(map[int]int64{4: 2})
	options.UrgentEvery, options.Storage.SegmentPackets = 30, 128
	// The book is saved at the first order, and not again before the cut. The post loses its lists too.
	run := start(t, `nodes: 5, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400]], duration: 20s, load: [{at: 0s, pps: 40, bytes: 3000}, {at: 8s, pps: 0}, {at: 15s, pps: 1}],
		events: [{at: 9s, do: power_loss, nodes: [0, 4]}, {at: 10s, do: restart, nodes: [0, 4]}]`, options)
	run.hosts[4].acknowledger = acknowledger{unseen: new(ledger.Update), lookAt: time.Hour} // an acknowledgement would save the book
	runUntil(t, run, 8.9)
	orders := run.hosts[0].node.RollCall().Newest(0)
	runUntil(t, run, 10.01)
	tablet := run.hosts[4].node
	if !slices.ContainsFunc(orders, func(roll rollcall.Roll) bool {
		_, held := tablet.Ledger().OrderAt(roll.Cursor.Seq)
		return !held && tablet.RollCall().State(roll.Name) == rollcall.Missing
	}) {
		t.Fatalf("the tablet has lost none of %d orders", len(orders))
	}
	keepsPromises(t, run, 250)
	for _, roll := range orders {
		if tablet.RollCall().State(roll.Name) == rollcall.Missing {
			t.Errorf("the tablet does not answer for order %d", roll.Cursor.Seq)
		}
	}
}

func TestALongOrderThatIsAcknowledgedAfterAPowerCutCountsForItsRetryToo(t *testing.T) {
	t.Parallel()
	// Tablet 1 reads the second order, and loses power before its book is saved. The spare never gets that one.
	run := start(t, `nodes: 6, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400], [3,5,400]], duration: 30s,
		load: [{pps: 0.2, bytes: 300000}, {at: 6s, pps: 0}],
		events: [{at: 4500ms, do: partition, nodes: [3, 4, 5]}, {at: 8s, do: power_loss, nodes: [0, 1]}, {at: 9s, do: restart, nodes: [1]},
			{at: 9s, do: promote, spare: 3}, {at: 24s, do: heal}]`, Options{UrgentEvery: 1})
	boat := run.hosts[1]
	boat.acknowledger = acknowledger{unseen: new(ledger.Update), lookAt: time.Hour}
	runUntil(t, run, 7.9)
	order := *boat.acknowledger.unseen
	runUntil(t, run, 10)
	boat.acknowledge(&order)
	boat.stir()
	runUntil(t, run, 18)
	run.RetryOld()
	keepsPromises(t, run, 2)
	if rolls := run.hosts[3].node.RollCall().Newest(0); !slices.ContainsFunc(rolls, func(r rollcall.Roll) bool { return r.FirstPlace().Term != order.Cursor.Term }) {
		t.Error("the order was not logged again")
	}
}

func TestARunningTabletSavesItsDeletedAcknowledgementsAgain(t *testing.T) {
	t.Parallel()
	run := start(t, `nodes: 4, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400]], duration: 30s, load: [{pps: 1}, {at: 3s, pps: 0}],
		events: [{at: 27s, do: power_loss, nodes: [3]}, {at: 28s, do: restart, nodes: [3]}]`, Options{UrgentEvery: 1})
	runUntil(t, run, 15)
	tablet, order := run.hosts[3], run.hosts[0].node.RollCall().Newest(0)[0].Update
	tablet.acknowledge(&order)
	tablet.stir()
	runUntil(t, run, 16)
	if err := errors.Join(shorten(tablet.disk.files, firstBook, 0), shorten(tablet.disk.files, secondBook, 0)); err != nil {
		t.Fatal(err)
	}
	runUntil(t, run, 29)
	if tablet.node.RollCall().State(order.Name) != rollcall.Acknowledged {
		t.Error("the acknowledgement is lost")
	}
}

func TestAcknowledgementsOutliveTheLossOfEachFileInTurnWhileTheTabletIsOff(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0, 0.001, 0.54} {
		run := start(t, `nodes: 4, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400]], duration: 14s, load: [{pps: 1}, {at: 3s, pps: 0}],
			events: [{at: 6s, do: power_loss, nodes: [3]}, {at: 7500ms, do: restart, nodes: [3]}, {at: 8500ms, do: power_loss, nodes: [3]},
			{at: 9500ms, do: restart, nodes: [3]}, {at: 10500ms, do: power_loss, nodes: [3]}, {at: 11500ms, do: restart, nodes: [3]}]`, Options{UrgentEvery: 1})
		runUntil(t, run, 5)
		tablet, order := run.hosts[3], run.hosts[0].node.RollCall().Newest(0)[0].Update
		tablet.acknowledge(&order)
		tablet.stir()
		for i, file := range []string{firstBook, secondBook, firstBook} {
			runUntil(t, run, float64(7+2*i))
			if err := shorten(tablet.disk.files, file, share); err != nil {
				t.Fatal(err)
			}
			runUntil(t, run, float64(8+2*i))
			if tablet.node.RollCall().State(order.Name) != rollcall.Acknowledged {
				t.Fatalf("the acknowledgement is lost when %s is cut to %v of its length", file, share)
			}
		}
	}
}
