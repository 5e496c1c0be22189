package campaign

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidecast/internal/testkit/overlaytest"
)

var planted = flag.Uint64("planted", 0, "how many seeds TestPlantedBugs tries on each bug; 0 skips the builds")

// bugs are edits to the product. They exist only in the compiler's overlay, so it needs no switches.
var bugs = []struct {
	name, file, right, wrong, breaks string
	rarity                           uint64 // multiplies the seeds, for a bug that few trials can show
}{
	{
		"an acknowledgement before the sync", "ledger/witness.go",
		"l.synced()", "l.log.Missing(0)", "durable", 1,
	},
	{
		"one receipt counted twice", "ledger/quorum/receipts.go",
		"best, second = max(best, value), max(second, min(best, value))", "best, second = max(best, value), max(best, value)", "durable", 1,
	},
	{
		"a post that skips its poll", "ledger/election/poll.go",
		"silent := e.silent(p, e.keys.Roster)", "silent := e.silent(p, nil)", "prefix", 6,
	},
	{
		"a rescue that lacks what came before the fork", "ledger/rescue/fetch.go",
		"return s.node.Log.Read(n, nil)", "return nil", "eventual", 3,
	},
	{
		"a key that the index lacks taken for new", "ledger/repeat/search.go",
		"if before != Present {", "if before > Unindexed {", "prefix", 3,
	},
	{
		"a term that stands on a void one", "ledger/authority/revocations.go",
		" || term != nil && tainted[term.Parent]", " || term != nil && false", "prefix", 3,
	},
	{
		"a term that keeps what it recovered from a thief", "ledger/authority/adoptions.go",
		"k.standings[g.source] == ended", "false", "prefix", 3,
	},
	{
		"a rescue that takes a thief's updates from an honest term", "ledger/replica_withheld.go",
		"origin.Seq > limit.Updates", "limit.Updates > 0 && false", "prefix", 3,
	},
	{
		"a read that is silent about a missing end", "../host/stick/read.go",
		"if !enough {\n\t\tif end", "if false {\n\t\tif end", "the record", 1,
	},
	{
		"a post that takes itself for confirmed", "ledger/witness.go",
		"l.post.tally.Witnesses(now) >= quorum.Size", "now+quorum.Size > 0", "its status", 1,
	},
	{
		"a notice that names the old term", "ledger/replica_read.go",
		"Cursor{Site: l.me.Site, Term: l.term.Term, Seq: shared}", "l.cursorAt(shared)", "had stranded", 3,
	},
	{
		"a notice that skips updates", "ledger/replica_read.go",
		"Term: l.term.Term, Seq: shared}", "Term: l.term.Term, Seq: shared + 1<<20}", "moved its reader on", 3,
	},
	{
		"a reader of the latest that is placed out of touch", "ledger/replica_latest.go",
		"!place.fixed && touch.Live", "!place.fixed", "asked for the latest", 3,
	},
	{
		"a skip that is one packet too long", "../base/packet/pack.go",
		"p.quietFrom = p.number + 1", "p.quietFrom = p.number", "skips an urgent update", 1,
	},
	{
		"a reader of urgent updates that hops one packet too far", "ledger/reading/urgent.go",
		"n-min(n, p.Skip)", "n-min(n, p.Skip+1)", "prefix", 2,
	},
}

func TestPlantedBugs(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := overlaytest.Edit(t, filepath.Join("../../protocol", bug.file), bug.right, bug.wrong)
			if *planted == 0 {
				t.Skip("needs -planted SEEDS")
			}
			says := bug.breaks + ` is broken.*\n  replay: tidecast sim`
			if strings.Contains(bug.breaks, " ") { // no promise's name, but the words with which the simulator fails a node
				says = bug.breaks
			}
			program := filepath.Join(t.TempDir(), "tidecast")
			if said, err := exec.CommandContext(t.Context(), "go", "build", overlay, "-o", program, "tidecast/cmd/tidecast").CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, said)
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			output := &lookout{wanted: regexp.MustCompile(`(?m)^seed (\d+): .*` + says), found: stop}
			campaign := exec.CommandContext(ctx, program, "sim", "--campaign", "--seeds", fmt.Sprint(*planted*bug.rarity))
			campaign.Stdout, campaign.Stderr = output, output
			err := campaign.Run()
			caught := output.wanted.FindSubmatch(output.seen)
			if caught == nil {
				t.Fatalf("no seed broke %s: %v\n%s", bug.breaks, err, output.seen)
			}
			t.Logf("%s", caught[0])
			// That campaign was cut short, so its exit status says nothing.
			again := exec.CommandContext(t.Context(), program, "sim", "--campaign", "--seed", string(caught[1]), "--seeds", "1")
			if said, err := again.CombinedOutput(); err == nil || !output.wanted.Match(said) {
				t.Errorf("a campaign of that seed alone ended with %v\n%s", err, said)
			}
		})
	}
}

// lookout reads a program's output, and says as soon as it has what is wanted: later seeds would prove no more.
type lookout struct {
	wanted *regexp.Regexp
	found  func()
	seen   []byte
}

func (l *lookout) Write(more []byte) (int, error) {
	if l.seen = append(l.seen, more...); l.wanted.Match(l.seen) {
		l.found()
	}
	return len(more), nil
}
