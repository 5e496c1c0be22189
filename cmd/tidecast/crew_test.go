package main

import (
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
	"tidecast/internal/testkit/meshtest"
)

func TestAReplacementTakesACallSignAndKeepsItThroughATakeover(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 6)
	_, err := mesh.Office.Spare("tablet-4")
	noError(t, err)
	for i, node := range mesh.Nodes[:5] { // tablet-5 is lost
		node.Config.MaxLinks = 6
		mesh.StartNode(i)
	}
	post, spare := mesh.Nodes[0], mesh.Nodes[4]
	post.Await("a panel", func(s tidecast.Status) bool { return s.Accepting && len(s.Panel) == 4 && s.Panel[0] != "post" })
	at := func(node *meshtest.Node, args ...string) string {
		t.Helper()
		out, _, err := run(t, append(args, "--node", node.HTTP)...)
		noError(t, err)
		return strings.TrimSpace(out)
	}
	refuses := func(node *meshtest.Node, want string, args ...string) {
		t.Helper()
		_, _, err := run(t, append(args, "--node", node.HTTP)...)
		refusedWith(t, err, want)
	}
	before := at(mesh.Nodes[2], "send", "--wait", "Before")
	refuses(post, `"tablet-5" is on duty`, "crew", "tablet-2", "--call-sign", "Tablet 5")
	refuses(post, "the nearest are", "crew", "tablet-22", "--off-duty")
	refuses(post, "on or off", "publish", "--subject", "roster/tablet-2/duty", "asleep")
	refuses(spare, "not the post", "crew")
	at(post, "crew", "tablet-5", "--off-duty")
	if got := at(post, "crew", "tablet-2", "--call-sign", "Tablet 5", "--team", "Odd", "--team", "Medics"); got != "Tablet 5\ttablet-2\ton duty\tOdd, Medics" {
		t.Errorf("it is now %q", got)
	}
	refuses(post, `call sign of the tablet "tablet-2"`, "crew", "tablet-3", "--call-sign", "tablet 5")
	at(mesh.Nodes[2], "send", "--wait", "After")
	if got := at(mesh.Nodes[3], "subscribe", "--json", "--from", before, "--count", "5"); strings.Count(got, "call_sign") != 1 || !strings.Contains(got[strings.LastIndex(got, "\n"):], `"call_sign":"Tablet 5"`) {
		t.Errorf("the reports are %s", got)
	}

	spare.Await("readiness", func(s tidecast.Status) bool { return s.Takeover })
	post.Stop()
	spare.Await("a takeover", accepting)
	spare.Await("the state", func(tidecast.Status) bool {
		return strings.Contains(at(spare, "crew"), "tablet-5 (former)\ttablet-5\toff duty")
	})
	for to, want := range map[string]string{
		"":                  "Tablet 5, post, tablet-1, tablet-3; tablet-5 (former)",
		"tablet 5":          "Tablet 5; ",
		"tablet-2":          "Tablet 5; ",
		"tablet 5 (former)": "tablet-5 (former); ",
		"Odd":               "Tablet 5, tablet-1, tablet-3; tablet-5 (former)",
	} {
		args := []string{"publish", "--urgent", "Go", "--to", to}
		if to == "" {
			args = args[:3]
		}
		order, _ := tidecast.ParseCursor(at(spare, args...))
		r, err := spare.Receipts(order)
		if got := strings.Join(slices.Sorted(slices.Values(append(r.Missing, r.Received...))), ", ") + "; " + strings.Join(r.OffDuty, ", "); got != want {
			t.Errorf("an order to %q lists %q, %v", to, got, err)
		}
	}
	o, err := spare.Overview()
	if !slices.ContainsFunc(o.Tablets, func(row overview.Tablet) bool {
		return row.Name == "tablet-5 (former) [tablet-5]" && row.State == overview.OffDuty
	}) {
		t.Errorf("the overview has %+v, %v", o.Tablets, err)
	}
}

func TestAnObserverIsMarkedShownAndUnmarked(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post, headquarters := mesh.Nodes[0], mesh.Nodes[3]
	post.Await("acceptance", accepting)
	at := func(node *meshtest.Node, args ...string) string {
		t.Helper()
		out, _, err := run(t, append(args, "--node", node.HTTP)...)
		noError(t, err)
		return out
	}
	_, _, err := run(t, "crew", "post", "--observer", "--node", post.HTTP)
	refusedWith(t, err, "post or spare")
	if got := at(post, "crew", "tablet-3", "--observer"); !strings.HasSuffix(got, "\tobserver\n") || strings.Count(at(post, "crew"), "observer") != 1 {
		t.Errorf("it is now %q", got)
	}
	headquarters.Await("its role", func(s tidecast.Status) bool { return s.Observer })
	if own, site := at(headquarters, "status"), at(post, "status"); !strings.Contains(own, "Observer") || !strings.Contains(site, "observer") {
		t.Errorf("it says\n%s\nand the post says\n%s", own, site)
	}
	if got := at(post, "crew", "tablet-3", "--no-observer"); strings.Contains(got, "observer") {
		t.Errorf("it is still %q", got)
	}
	headquarters.Await("its old role", func(s tidecast.Status) bool { return !s.Observer })
}

func TestACallSignWhoseTabletIsRevokedOrUnlistedChangesNoOther(t *testing.T) {
	var changes site.Changes
	changes.Set(site.RosterSubject("Boat 1", site.CallSignField), "Heron")
	changes.Set(site.RosterSubject("Spare", site.CallSignField), "Boat 1")
	for want, holder := range map[string]tidecast.Member{
		"is revoked":         {Number: 2, Name: "Spare", Listed: true, Revoked: true},
		"was enrolled later": {Number: 2},
	} {
		members := crewList{{Number: 1, Name: "Boat 1", Listed: true}, holder}
		directory := members.directory(changes)
		_, err := directory.Resolve("Boat 1", members.HasLeft)
		refusedWith(t, err, want)
		heron, err := directory.Resolve("Heron", members.HasLeft)
		noError(t, err)
		if _, err := planChanges(directory, members, heron, [][2]string{{site.CallSignField, "Boat 1"}}); (err == nil) != holder.Revoked {
			t.Errorf("taking the call sign of one that %s gives %v", want, err)
		}
	}
}
