package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestTheStateHasTheLatestUpdateOfEachSubject(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[2]
	const weir, mill, higher = `{"at":{"id":"weir"},"m":1}` + "\n", `{"at":{"id":7},"m":2}` + "\n", `{"at":{"id":"weir"},"m":3}` + "\n"
	for range 2 {
		use(t, post, newPublishCommand(), weir+mill+higher, "1\n2\n3\n", "--subject=gauges/", "--subject-from=at.id", "--key=gauges")
	}
	use(t, post, newPublishCommand(), "", "4\n", "no subject")
	use(t, post, newPublishCommand(), "", "5\n", "--subject=roads/b267", "closed")
	prints := func(want string, args ...string) {
		t.Helper()
		if got, _, err := run(t, append(args, "--node", tablet.HTTP)...); got != want || err != nil {
			t.Errorf("%q prints %q, %v", args, got, err)
		}
	}
	prints("closed\n", "subscribe", "--subject=roads/", "--count=1")
	prints(mill+higher+"closed\n", "state")
	use(t, post, newPublishCommand(), "", "6\n", "--subject=gauges/7", "--remove")
	use(t, tablet, newSubscribeCommand(), "", `"subject":"gauges/7","removed":true`, "--json", "--from=6", "--count=1")
	prints(higher, "state", "gauges/")
	prints("", "state", "boats/")
	prints(use(t, tablet, newSubscribeCommand(), "", "", "--json", "--from=5", "--count=1"), "state", "--json", "roads")
}

func TestASubjectExpiresOnAnIdleSite(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	use(t, mesh.Nodes[0], newPublishCommand(), "", "1\n", "--subject=boat", "afloat")
	var got []string
	err := client.New(mesh.Nodes[1].HTTP, "").Watch(meshtest.Context(t), "", func(e tidecast.Event) error {
		if got = append(got, string(e.Kind)+" "+string(e.Body)); e.Removes {
			return io.EOF
		}
		if e.Kind == tidecast.Exact && e.Cursor.Seq == 1 {
			use(t, mesh.Nodes[0], newPublishCommand(), "", "2\n", "--subject=boat", "--expires=200ms", "leaving")
		}
		return nil
	})
	if err != io.EOF || !slices.Contains(got, "value afloat") { //nolint:errorlint // a broken connection wraps it
		t.Errorf("the watch got %q, %v", got, err)
	}
}

func TestPublishNamesWhatIsWrongWithASubject(t *testing.T) {
	t.Parallel()
	for want, args := range map[string][]string{
		"limit of 512":        {"--subject", strings.Repeat("s", tidecast.MaxSubject+1), "x"},
		"limit of 32768":      {"--subject=s", strings.Repeat("v", tidecast.MaxValue+1)},
		"starts with files/":  {"--subject=files/map", "x"},
		"starts with crews/":  {"--subject-from=id", `{"id":"crews/7"}`},
		"control character":   {"--subject=a\nb", "x"},
		"--subject is empty":  {"--subject=", "x"},
		`in a field "id"`:     {"--subject-from=id", `{"id":null}`},
		"not a JSON object":   {"--subject-from=id", "x"},
		"--remove takes":      {"--subject=s", "--remove", "x"},
		"--expires needs":     {"--expires=1m", "x"},
		"--expires must be a": {"--subject=s", "--expires=0", "x"},
	} {
		if _, _, err := run(t, append([]string{"publish", "--node=127.0.0.1:0", "--patience=1ms"}, args...)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestANodeThatDiesAfterItHasAnsweredIsNoWrongAddress(t *testing.T) {
	t.Parallel()
	var nodes client.Nodes
	for _, role := range []string{"post", "spare"} {
		var asked atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) > 1 && role == "post" {
				panic(http.ErrAbortHandler)
			}
			_, _ = io.WriteString(w, `{"role":"`+role+`"}`)
		}))
		defer node.Close()
		nodes = append(nodes, client.New(node.Listener.Addr().String(), ""))
	}
	cmd := newPublishCommand()
	cmd.SetContext(t.Context())
	if err := checkAddress(cmd, nodes); err != nil {
		t.Error(err)
	}
}
