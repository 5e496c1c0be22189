package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

const (
	folder = "../../../examples/clients"
	token  = "sixteen-letters-"
)

// awkward would end an event early in a careless parser, and is long enough to come in several pieces.
var awkward = strings.Repeat("é\u2028\r\n\ndata: 🌊", 9000)

// Each command takes a URL. Those that follow then take a cursor, and those that publish take a text, which is also its key.
var languages = []struct{ follow, publish []string }{
	{[]string{"python3", "-B", "follow.py"}, []string{"python3", "-Bc", `import json, sys, tidecast
print(json.dumps(tidecast.Client(sys.argv[1]).publish(sys.argv[2].encode(), sys.argv[2], urgent="true")))`}},
	{[]string{"node", "follow.js"}, []string{"node", "--input-type=module", "-e", `import {Client} from "./tidecast.js";
console.log(JSON.stringify(await new Client(process.argv[1]).publish(process.argv[2], process.argv[2], {urgent: "true"})))`}},
}

func command(t *testing.T, words []string, node *meshtest.Node, last string) *exec.Cmd {
	if _, err := exec.LookPath(words[0]); err != nil {
		t.Skip(err)
	}
	cmd := exec.CommandContext(t.Context(), words[0], slices.Concat(words[1:], []string{"http://" + node.HTTP, last})...)
	cmd.Dir, cmd.Env = folder, append(os.Environ(), "TIDECAST_TOKEN="+node.Token)
	return cmd
}

type event struct {
	Kind, Text, Cursor string
	Seq                int
}

// program is a client that is running, and what an application would hold after its events.
type program struct {
	t          *testing.T
	cmd        *exec.Cmd
	events     *json.Decoder
	complaints bytes.Buffer

	texts    []string
	cursor   string
	branches int
}

func start(t *testing.T, words []string, node *meshtest.Node, last string) *program {
	p := &program{t: t, cmd: command(t, words, node, last)}
	p.cmd.Stderr = &p.complaints
	output, err := p.cmd.StdoutPipe()
	if err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.cmd.Wait() }) // the test's end kills it
	p.events = json.NewDecoder(output)
	return p
}

// try passes over "waiting". It fails once the program has ended, or has hung.
func (p *program) try() (event, error) {
	defer time.AfterFunc(time.Minute, func() { _ = p.cmd.Process.Kill() }).Stop()
	for {
		var e event
		if err := p.events.Decode(&e); err != nil {
			ending := p.cmd.Wait()
			return e, fmt.Errorf("%s ended (%w): %s", p.cmd.Args[0], ending, &p.complaints)
		} else if e.Kind != "waiting" {
			return e, nil
		}
	}
}

func (p *program) next() event {
	p.t.Helper()
	e, err := p.try()
	if err != nil {
		p.t.Fatalf("after %.20q: %v", p.texts, err)
	}
	return e
}

func (p *program) awaitTexts(want ...string) {
	p.t.Helper()
	for !slices.Equal(p.texts, want) {
		e := p.next()
		switch p.cursor = e.Cursor; {
		case e.Kind == "branch":
			p.texts, p.branches = p.texts[:e.Seq], p.branches+1
		case e.Kind == "update" && e.Seq == len(p.texts)+1:
			p.texts = append(p.texts, e.Text)
		default:
			p.t.Fatalf("%s: %s %d came after %.20q", p.cmd.Args[0], e.Kind, e.Seq, p.texts)
		}
	}
}

func (p *program) awaitRefusal(words string) {
	p.t.Helper()
	if _, err := p.try(); err == nil || !strings.Contains(err.Error(), "Refusal: ") || !strings.Contains(err.Error(), words) {
		p.t.Errorf("want a refusal with %q, got %v", words, err)
	}
}

func publish(t *testing.T, post *meshtest.Node, text string) {
	t.Helper()
	for ctx := meshtest.Context(t); ; time.Sleep(50 * time.Millisecond) {
		if _, err := post.Publish(ctx, "key", []byte(text)); err == nil {
			return
		} else if ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

func TestClientsFollowACursorThroughABranch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 6)
	post, spare, tablet := mesh.Nodes[0], mesh.Nodes[3], mesh.Nodes[1]
	if _, err := mesh.Office.Spare("tablet-3"); err != nil {
		t.Fatal(err)
	}
	spare.Config.NoTakeover, tablet.Token = true, token
	run := func(nodes ...int) {
		for _, i := range nodes {
			mesh.StartNode(i)
		}
	}
	stop := func(nodes []*meshtest.Node) {
		for _, node := range nodes {
			node.Stop()
		}
	}
	run(0, 1, 2, 3, 4, 5)
	publish(t, post, awkward)
	for _, node := range mesh.Nodes {
		node.Await("the first update", func(s tidecast.Status) bool { return s.Delivered == 1 })
	}
	stop(mesh.Nodes[3:])
	publish(t, post, "stranded")
	var readers []*program
	for _, language := range languages {
		reader := start(t, language.follow, tablet, "0")
		reader.awaitTexts(awkward, "stranded")
		readers = append(readers, reader)
	}
	saved := readers[0].cursor

	stop(mesh.Nodes[:3])
	run(3, 4, 5)
	spare.Await("its side", func(s tidecast.Status) bool { return len(s.Links) == 2 })
	if err := spare.Promote(); err != nil {
		t.Fatal(err)
	}
	publish(t, spare, "newer")
	run(1, 2)
	for i, language := range languages {
		readers[i].awaitTexts(awkward, "newer", "stranded")
		restarted := start(t, language.follow, mesh.Nodes[4], saved)
		restarted.texts = []string{awkward, "stranded"}
		if restarted.awaitTexts(awkward, "newer", "stranded"); readers[i].branches != 1 || restarted.branches != 1 {
			t.Errorf("%s told of %d branches, and of %d after a restart", language.follow[0], readers[i].branches, restarted.branches)
		}
	}
}

func TestReadersOfTheLatestMissNothingWhileTheirTabletRestarts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if _, err := os.Stat(folder + "/node_modules/eventsource"); err != nil {
		t.Skip("eventsource is not installed: see .ci/install")
	}
	mesh := meshtest.Start(t, 4)
	post, tablet := mesh.Nodes[0], mesh.Nodes[3]
	publish(t, post, "old")
	tablet.Await("the old update", func(s tidecast.Status) bool { return s.Delivered == 1 })
	var readers []*program
	for _, words := range [][]string{languages[0].follow, languages[1].follow, {"node", "testdata/eventsource.js"}} {
		reader := start(t, words, tablet, "latest")
		if first := reader.next(); first.Kind != "place" {
			t.Fatalf("%s began with %+v", words, first)
		}
		readers = append(readers, reader)
	}
	for _, text := range []string{"before their first update", "after it"} {
		tablet.Stop()
		publish(t, post, text)
		mesh.StartNode(3)
		for _, reader := range readers {
			if got := reader.next(); got.Text != text {
				t.Errorf("%s read %+v, not %q", reader.cmd.Args, got, text)
			}
		}
	}
}

func TestClientsPublishOnceAndGiveUpOnlyAtARefusal(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mesh.Nodes[2].Token = token
	mesh.StartNode(0) // alone, it cannot accept
	var publishers []*program
	for _, language := range languages {
		publishers = append(publishers, start(t, language.publish, mesh.Nodes[0], "the same order"))
		start(t, language.follow, mesh.Nodes[0], "1@"+strings.Repeat("ab", 16)+".1.1").awaitRefusal("another site")
	}
	mesh.StartNode(1)
	mesh.StartNode(2)
	for i, language := range languages {
		if got := publishers[i].next(); got.Seq != 1 {
			t.Errorf("%s published %+v", language.publish[0], got)
		}
		stranger := &meshtest.Node{HTTP: mesh.Nodes[2].HTTP}
		start(t, language.follow, stranger, "0").awaitRefusal("token")
		start(t, language.publish, stranger, "text").awaitRefusal("token")
	}
}
