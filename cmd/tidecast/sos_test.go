package main

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/calls"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/meshtest"
)

func TestAnSOSIsUnseenUntilItIsMarkedEvenAtTheNextPost(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.New(t, 5), meshtest.Context(t)
	_, err := mesh.Office.Spare("tablet-4")
	noError(t, err)
	for i, node := range mesh.Nodes {
		node.Config.MaxLinks, node.Equip = 5, func(s *httpapi.Server) { s.Calls = calls.New(node.Node).Standing }
		mesh.StartNode(i)
	}
	post, spare := mesh.Nodes[0], mesh.Nodes[4]
	post.Await("a term", accepting)
	mesh.AwaitPanel()
	at := func(node *meshtest.Node, args ...string) string {
		t.Helper()
		out, _, err := run(t, append(args, "--node", node.HTTP)...)
		noError(t, err)
		return strings.TrimSpace(out)
	}
	expect := func(node *meshtest.Node, standing, unseen int) (_, _ string) {
		t.Helper()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTP+"/metrics", nil)
		listed := at(node, "sos")
		answer, err := http.DefaultClient.Do(request)
		noError(t, err)
		metrics, _ := io.ReadAll(answer.Body)
		if _ = answer.Body.Close(); strings.Count(listed, "Z\ttablet-")+strings.Count(listed, "Z\tHeron\t") != standing || strings.Count(listed, "NOT SEEN") != unseen || strings.Count(string(metrics), "unseen_call_info{") != unseen {
			t.Errorf("the list is %q, and the metrics have %d", listed, strings.Count(string(metrics), "unseen_call_info{"))
		}
		return listed, string(metrics)
	}
	expect(post, 0, 0)
	call := func(from int, kind crew.Kind) string {
		return at(mesh.Nodes[from], "send", "--urgent", "--wait", "--subject", "sos", string(crew.Report{Kind: kind, Text: "Sinking"}.Encode()))
	}
	first, second := call(1, crew.SOS), at(mesh.Nodes[2], "send", "--urgent", "--wait", "Mayday, man overboard")
	call(3, crew.SOS)
	at(mesh.Nodes[2], "send", "--urgent", "--wait", "Radio check")
	expect(post, 3, 3)
	call(3, crew.Safe)
	if at(post, "sos", "seen", first, "Tablet 1") == "" || at(post, "sos", "seen", first, "tablet-1") != "" {
		t.Error("it is marked twice")
	}
	expect(post, 2, 1)
	spare.Await("readiness", func(s tidecast.Status) bool { return s.Takeover })
	post.Stop()
	spare.Await("a takeover", accepting)
	expect(spare, 2, 1)
	at(spare, "crew", "tablet-2", "--call-sign", "Heron")
	at(spare, "crew", "tablet-3", "--call-sign", "tablet-2")
	if listed, metrics := expect(spare, 2, 1); strings.Contains(listed, "tablet-2") || !strings.Contains(metrics, `crew="Heron [tablet-2]"`) {
		t.Errorf("the list or the alert names another crew: %q", listed)
	}
	reply := at(spare, "sos", "seen", second, "tablet-2", "Boat 2 is coming")
	expect(spare, 2, 0)
	if got := at(spare, "order", "status", "--json", reply); !strings.Contains(strings.Join(strings.Fields(got), ""), `"to":["Heron"]`) {
		t.Errorf("the post has %s", got)
	}
	_, _, err = run(t, "publish", "--urgent", "--subject", "seen/x", "--to", "tablet-2", "--to", "tablet-1", "Wait", "--node", spare.HTTP)
	refusedWith(t, err, "only to the tablet that called")
	if got := at(mesh.Nodes[2], "subscribe", "--json", "--from", reply, "--count", "1"); !strings.Contains(got, "Boat 2 is coming") ||
		!strings.Contains(got, `"to":["Heron"]`) || strings.Contains(got, "for_others") {
		t.Errorf("the caller has %s", got)
	}
	_, _, err = run(t, "sos", "seen", second, "tablet-1", "--node", spare.HTTP)
	refusedWith(t, err, "no SOS with the number")
}

func TestThePostListsAndMarksATrackersAlarmAndRoutineCalls(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.New(t, 3), meshtest.Context(t)
	for i, node := range mesh.Nodes {
		node.Equip = func(s *httpapi.Server) { s.Calls = calls.New(node.Node).Standing }
		mesh.StartNode(i)
	}
	post, boat := mesh.Nodes[0], mesh.Nodes[1]
	post.Await("a term", accepting)
	at := func(node *meshtest.Node, args ...string) string {
		t.Helper()
		out, _, err := run(t, append(args, "--node", node.HTTP)...)
		noError(t, err)
		return strings.TrimSpace(out)
	}
	expect := func(standing, unseen int) {
		t.Helper()
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+post.HTTP+"/metrics", nil)
		listed := at(post, "sos")
		answer, err := http.DefaultClient.Do(request)
		noError(t, err)
		metrics, _ := io.ReadAll(answer.Body)
		if _ = answer.Body.Close(); len(slices.Collect(strings.Lines(listed))) != standing || strings.Count(listed, "NOT SEEN") != unseen || strings.Count(string(metrics), "unseen_call_info{") != unseen {
			t.Fatalf("the list is %q, and the metrics have %d", listed, strings.Count(string(metrics), "unseen_call_info{"))
		}
	}
	event := func(kind string) string {
		return `<event version="2.0" uid="T-9-1-1" type="` + kind + `" time="2030-01-01T00:00:00Z" stale="2030-01-01T01:00:00Z"><point lat="1" lon="2"/><detail><contact callsign="Buoy"/></detail></event>`
	}
	send := func(report tidecast.Report) {
		t.Helper()
		_, err := boat.Send(ctx, report)
		noError(t, err)
		at(boat, "send", "--wait", "after it")
	}
	number := at(post, "publish", "--urgent", event("b-a-o-tbl"))
	expect(1, 1)
	at(post, "publish", "--urgent", event("b-a-o-tbl"))
	_, _, err := run(t, "sos", "seen", number, "Buoy", "We are coming", "--node", post.HTTP)
	refusedWith(t, err, "no reply can reach it")
	at(post, "sos", "seen", number, "Buoy")
	expect(1, 0)
	at(post, "publish", "--urgent", event("b-a-o-can"))
	expect(0, 0)
	at(post, "publish", "--urgent", event("b-a-o-tbl"))
	expect(1, 1)

	send(tidecast.Report{Body: []byte("SOS: taking water")})
	send(tidecast.Report{Body: []byte("No SOS here")})
	expect(2, 2)
	number, _, _ = strings.Cut(strings.Split(at(post, "sos"), "\n")[1], "\t")
	at(post, "sos", "seen", number, "tablet-1")
	expect(2, 1)

	at(boat, "send", "--urgent", "--wait", event("b-a-o-tbl"))
	expect(3, 2)
	at(post, "publish", "--subject", picture.DeviceSubject("T"), "tablet-1") // so the crew's report stands for the post's copy
	expect(2, 1)
}
