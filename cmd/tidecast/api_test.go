package main

import (
	"os"
	"slices"
	"testing"

	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
)

func TestCommandsFindTheirNodeInAList(t *testing.T) {
	t.Parallel()
	if got, err := nodeAddresses(" a, http://b:1/,a:7380,\r"); err != nil || !slices.Equal(got, []string{"a:7380", "b:1"}) {
		t.Errorf("the list is %q: %v", got, err)
	}
	mesh := meshtest.Start(t, 3)
	list := &meshtest.Node{HTTP: porttest.Reserve(t) + "," + mesh.Nodes[1].HTTP + "," + mesh.Nodes[0].HTTP}
	use(t, list, newPublishCommand(), "", "1\n", "one")
	use(t, list, newStatusCommand(), "", `"role": "post"`, "--json")
	use(t, list, newSubscribeCommand(), "", "one\n", "--count=1")
	use(t, list, newPromoteCommand(), "", "error: promote acts on one node")
}

func TestACommandGoesOnWhenNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "", "1\n", "one")
	gone, broken, err := os.Pipe()
	if err != nil || gone.Close() != nil {
		t.Fatal(err)
	}
	defer func() { _ = broken.Close() }()
	for name, log := range map[string]*os.File{"broken": broken, "full": fullPipe(t)} {
		subscribe := program(t, "subscribe", "--count=1", "--node", busyAtFirst(t, post, "/v1/updates", 429, "").HTTP)
		subscribe.Stderr = log
		if out, err := subscribe.Output(); err != nil || string(out) != "one\n" {
			t.Errorf("with a %s pipe it printed %q: %v", name, out, err)
		}
	}
}
