package main

import (
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

func TestARosterGivesTheSameTeamsHoweverItIsSaved(t *testing.T) {
	t.Parallel()
	for _, roster := range []string{
		"name,team\nBoat 1,North\nBoat 2,\"North, Medics\"\nBoat 3,\n",
		"\ufeffCrews;\r\n\r\n TEAMS ;Name\r\nNorth\u00a0;Boat 1\r\n\"north ;Medics\";Boat 2\r\n-;Boat 3\r\n;\r\n",
		"Name\tTeam 1\tTeam 2\tTeam leader\nBoat 1\t\tNorth\tAda\nBoat 2\tNorth\tMedics\tBo\nBoat 3\n",
	} {
		dir := filepath.Join(t.TempDir(), "site")
		said := mustRunSite(t, dir, "init", "--roster", saveFile(t, roster)) + mustRunSite(t, dir, "list")
		if !strings.Contains(said, "Teams: North (2), Medics (1). In no team: 1.") || !strings.Contains(said, "boat-1\tenrolled\tNorth\n") {
			t.Errorf("%q gave %q", roster, said)
		}
	}
}

func TestAnOrderIsForItsAddresseesAtThePostAndAtTheSpare(t *testing.T) {
	t.Parallel()
	mesh, spare := startWithSpare(t, 6)
	at := func(node *meshtest.Node, args ...string) string {
		t.Helper()
		out, _, err := run(t, append(args, "--node", node.HTTP)...)
		noError(t, err)
		return out
	}
	post := mesh.Nodes[0]
	for want, args := range map[string][]string{
		`"tablet 44"; the nearest are "tablet-4"`: {"--urgent", "--to", "Even", "--to", "tablet 44", "Go"},
		"enrolled under that name":                {"--urgent", "--to", "Even", "--subject", "seen/1", "An answer is never for a team"},
		"--to needs --urgent":                     {"--to", "Even", "Go"},
		"not a list of call signs":                {"--urgent", "--to", "?", "Go"},
		"those who had the order":                 {"--urgent", "--to", "Even", "--remove", "--subject", "s"},
	} {
		_, _, err := run(t, append([]string{"publish", "--node", post.HTTP}, args...)...)
		refusedWith(t, err, want)
	}
	order := []string{"publish", "--urgent", "--to", "even", "--to", "Tablet 3", "--subject", "orders/1", "--key", "k", "Go"}
	first := strings.TrimSpace(at(post, order...))
	for i, node := range mesh.Nodes {
		got := at(node, "subscribe", "--json", "--from", first, "--count", "1")
		if !strings.Contains(got, `"to":["even","Tablet 3"]`) || strings.Contains(got, "for_others") != (i < 2 || i > 4) {
			t.Errorf("node %d has %s", i, got)
		}
	}
	spare.Await("readiness", func(s tidecast.Status) bool { return s.Takeover })
	post.Stop()
	spare.Await("a takeover", accepting)
	if again := strings.TrimSpace(at(spare, order...)); again != first {
		t.Errorf("a retry of %s is %s", first, again)
	}
	cancellation := strings.TrimSpace(at(spare, "publish", "--urgent", "--remove", "--subject", "orders/1"))
	for seq, want := range map[string]string{first: "234", cancellation: "234", strings.TrimSpace(at(spare, "publish", "--urgent", "--to", "Odd", "Stay")): "13"} {
		order, _ := tidecast.ParseCursor(seq)
		r, err := spare.Receipts(order)
		noError(t, err)
		listed := strings.Join(append(r.Missing, r.Received...), " ")
		if strings.Count(listed, "tablet")+strings.Count(listed, "post") != len(want) || strings.ContainsFunc(want, func(n rune) bool { return !strings.ContainsRune(listed, n) }) {
			t.Errorf("order %s lists %s, not %s", seq, listed, want)
		}
	}
}
