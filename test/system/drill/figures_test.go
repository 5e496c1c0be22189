package drill

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
	"tidecast/internal/protocol/core"
)

// chain ends in three tablets in a row, behind links of the given rate.
func chain(t *testing.T, rate int, rest string, options sim.Options) (*sim.Sim, *scenario.Scenario) {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `{nodes: 7, radio: {loss: 0.01, jitter: 2ms}, %s,
	  links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [3,4,%[2]d], [4,5,%[2]d], [5,6,%[2]d]]}`, rest, rate))
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.New(s, options)
	if err != nil {
		t.Fatal(err)
	}
	return run, s
}

func runUntil(t *testing.T, run *sim.Sim, at time.Duration) {
	t.Helper()
	if err := run.RunUntil(at); err != nil {
		t.Fatal(err)
	}
}

// until returns the virtual time that passes before done.
func until(t *testing.T, run *sim.Sim, done func() bool) time.Duration {
	t.Helper()
	from := run.Now()
	for ; !done(); runUntil(t, run, run.Now()+10*time.Millisecond) {
		if run.Now()-from > time.Minute {
			t.Fatal("it had not happened after a minute")
		}
	}
	return run.Now() - from
}

// judge has the checker compare every delivery with what was published.
func judge(t *testing.T, run *sim.Sim) {
	t.Helper()
	if result, err := run.Judge(t.Context()); err != nil || !result.OK() {
		t.Fatal(err, result.Summary())
	}
}

func TestAMebibyteIsAcceptedAndDeliveredWhole(t *testing.T) {
	run, _ := chain(t, 400, "duration: 6s, load: [{at: 5s, pps: 0.1, bytes: 1048576}]", sim.Options{})
	runUntil(t, run, 5*time.Second)
	accepted := until(t, run, func() bool { return run.Accepted() == 1 })
	delivered := accepted + until(t, run, func() bool { return run.Cursor(6).Seq == 1 })
	t.Logf("accepted after %v, and delivered five hops away after %v", accepted, delivered)
	judge(t, run)
}

func TestSmallUpdatesSharePackets(t *testing.T) {
	const rate = 100
	run, _ := chain(t, rate, "duration: 50s, load: [{at: 0s, pps: max, bytes: 100}]", sim.Options{})
	runUntil(t, run, 30*time.Second)
	before := run.Cursor(6).Seq
	runUntil(t, run, 50*time.Second)
	perFrame := float64(run.Cursor(6).Seq-before) / 20 / rate
	if t.Logf("%.1f updates for each frame of the slowest link", perFrame); perFrame < 5 {
		t.Error("that is under five")
	}
	judge(t, run)
}

func TestARevocationOvertakesABacklog(t *testing.T) {
	run, s := chain(t, 40, "duration: 40s, load: [{at: 0s, pps: 200}]", sim.Options{MinRate: 200, StandIn: true})
	// The same draws give the same site as the simulator's.
	members, err := site.Generate(s.Random(scenario.ForKeys), strings.Fields("post 1 2 3 4 5 6"))
	if err != nil {
		t.Fatal(err)
	}
	runUntil(t, run, 30*time.Second)
	backlog := run.Accepted() - run.Cursor(5).Seq
	post, now := run.Node(0)
	if err := post.Ledger().Revoke(now, members[0].Post.Authority().Revoke(6)); err != nil {
		t.Fatal(err)
	}
	linked := func() bool {
		node, now := run.Node(5)
		return slices.ContainsFunc(node.Status(now).Links, func(l core.LinkStatus) bool { return l.Peer.ID == 6 })
	}
	took := until(t, run, func() bool { return !linked() })
	if t.Logf("dropped after %v, by a tablet that was %d packets behind", took, backlog); took == 0 || took > time.Second || backlog < 40*60 {
		t.Error("want under a second, past a minute's backlog")
	}
	last := run.Cursor(6).Seq
	if runUntil(t, run, 40*time.Second); linked() || run.Cursor(6).Seq > last+64 {
		t.Errorf("the revoked tablet went on from update %d to %d", last, run.Cursor(6).Seq)
	}
}
