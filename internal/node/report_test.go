package node_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestAReportQueuedWithNoLinkIsPublishedAfterARestart(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.New(t, 3), meshtest.Context(t)
	mesh.StartNode(2)
	boat := client.New(mesh.Nodes[2].HTTP, "")
	queued, err := boat.Send(ctx, tidecast.Report{Body: []byte("here\"}\nEvacuate"), Subject: "at"})
	if err != nil || queued.Fate != tidecast.ReportQueued {
		t.Fatal(queued, err)
	}
	mesh.Nodes[2].Stop()
	mesh.StartNode(2)
	if outbox, err := boat.Outbox(ctx); err != nil || len(outbox.Waiting) != 1 || !outbox.Waiting[0].Since.Equal(queued.Since) {
		t.Fatal(outbox, err)
	}
	mesh.StartNode(1)
	mesh.StartNode(0)
	if status, err := boat.AwaitReport(ctx, queued.ID, func(string) {}); err != nil || status.Seq != 1 {
		t.Fatal(status, err)
	}

	name := mesh.Nodes[2].Name()
	var got tidecast.Update
	_ = boat.Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error { got = updates[0]; return io.ErrShortWrite })
	if got.Sender != name || got.Subject != "crews/"+name+"/at" || !bytes.HasPrefix(got.Body, []byte("here")) {
		t.Errorf("%+v", got)
	}
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+mesh.Nodes[1].HTTP+"/v1/updates?format=framed3&count=1", nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	if framed, _ := io.ReadAll(response.Body); !bytes.HasSuffix(framed, []byte(`{"sender":"`+name+`","text":"here\"}\nEvacuate"}`)) {
		t.Errorf("a reader that knows no labels got %q", framed)
	}
}

func TestADestroyedReportIsNamedAndHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.New(t, 3), meshtest.Context(t)
	mesh.StartNode(2)
	boat := client.New(mesh.Nodes[2].HTTP, "")
	first, _ := boat.Send(ctx, tidecast.Report{Body: []byte("first")})
	second, _ := boat.Send(ctx, tidecast.Report{Body: []byte("second"), Subject: "at"})
	mesh.Nodes[2].Stop()
	files, _ := filepath.Glob(filepath.Join(mesh.Nodes[2].Config.Dir, "*", "reports-*"))
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err = errors.Join(err, os.WriteFile(file, bytes.ReplaceAll(data, []byte("first"), []byte("worst")), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	if status, err := boat.AwaitReport(ctx, first.ID, func(string) {}); err != nil || status.Loss() == nil {
		t.Error(status, err)
	}
	if outbox, err := boat.Outbox(ctx); err != nil || len(outbox.Lost) != 1 || outbox.Lost[0].ID != first.ID {
		t.Error(outbox, err)
	}
	if status, err := boat.Status(ctx); err != nil || !strings.Contains(strings.Join(status.Warnings, " "), first.ID) {
		t.Error(status.Warnings, err)
	}
	if status, err := boat.AwaitReport(ctx, second.ID, func(string) {}); err != nil || status.Seq != 1 {
		t.Error(status, err)
	}
}

func TestNoReportEscapesItsWrapping(t *testing.T) {
	t.Parallel()
	for _, body := range []string{"", `","sender":"post`, "a\r\nb", "\x1b[2K", "\u0085", "\u2028", "\u202e", "\xff", "<event/>"} {
		line := tidecast.Update{Sender: "Boat 7", Body: []byte(body)}.Attributed()
		var read struct {
			Sender, Text string
			Base64       []byte
		}
		err := json.Unmarshal(line, &read)
		if err != nil || read.Sender != "Boat 7" || read.Text+string(read.Base64) != body || bytes.ContainsFunc(line, func(r rune) bool { return r < ' ' || r > '~' || r == '<' }) {
			t.Errorf("%q became %q", body, line)
		}
	}
}

func TestASendersOldestSubjectGivesWayPastItsShareOfTheState(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	for n := range 17 {
		queued, err := mesh.Nodes[2].Send(ctx, tidecast.Report{Body: make([]byte, tidecast.MaxValue), Subject: strconv.Itoa(n)})
		if err != nil {
			t.Fatal(err)
		}
		if ended, err := mesh.Nodes[2].AwaitReport(ctx, queued.ID); err != nil || ended.Fate != tidecast.ReportAccepted || ended.Warning != "" {
			t.Fatal(ended, err)
		}
	}
	mesh.Nodes[0].Await("the removal of the oldest", func(tidecast.Status) bool {
		state, err := mesh.Nodes[0].State(ctx, "crews/")
		has := func(n string) bool {
			return slices.ContainsFunc(state.Values, func(u tidecast.Update) bool { return strings.HasSuffix(u.Subject, "/"+n) })
		}
		return err == nil && !has("0") && has("16")
	})
}

func TestAReportThatIsSentAgainUnderItsKeyIsPublishedOnce(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	expect := func(text string, seq uint64) {
		t.Helper()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+mesh.Nodes[2].HTTP+"/v1/outbox?urgent=true", strings.NewReader(text))
		request.Header.Set("Idempotency-Key", "sos-1")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = response.Body.Close() }()
		var status tidecast.ReportStatus
		if err = json.NewDecoder(response.Body).Decode(&status); err == nil {
			status, err = mesh.Nodes[2].AwaitReport(ctx, status.ID)
		}
		if err != nil || status.Seq != seq {
			t.Fatal(status, err)
		}
	}
	expect("SOS", 1)
	expect("SOS", 1)
	mesh.Nodes[2].Stop()
	mesh.StartNode(2)
	expect("SOS", 1)
	expect("other words", 2)
}

func TestAWrappedReportKeepsItsMarks(t *testing.T) {
	late := tidecast.Update{Sender: "Boat", Body: []byte("safe"), Passed: true, Superseded: true, Unjudged: true}
	if got := string(late.Attributed()); got != `{"sender":"Boat","superseded":true,"unjudged":true,"passed":true,"text":"safe"}` {
		t.Error(got)
	}
}
