package livemap

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
	"tidecast/internal/testkit/programtest"
)

// busyDay is a site whose last tablet has yet to start.
type busyDay struct {
	t    *testing.T
	mesh *meshtest.Mesh
	// standing has the words of what should ring.
	standing []string
	moves    int
}

func newDay(t *testing.T) *busyDay {
	d := &busyDay{t: t, mesh: meshtest.New(t, 4)}
	d.mesh.Nodes[0].Config.MinRate = 1000 // so that the post does not wait for a slow tablet
	for i := range 3 {
		d.mesh.StartNode(i)
	}
	d.mesh.Nodes[0].Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	return d
}

func (d *busyDay) publish(batch tidecast.Batch) {
	if _, err := d.mesh.Nodes[0].PublishBatch(meshtest.Context(d.t), batch); err != nil && d.t.Context().Err() == nil {
		d.t.Error(err)
	}
}

func (d *busyDay) order(subject, words string) {
	d.publish(tidecast.Batch{Bodies: [][]byte{[]byte(words)}, Urgent: true, Label: tidecast.Labelling{Label: tidecast.Label{Subject: subject}}.Of})
}

func (d *busyDay) remove(subject string, urgent bool) {
	d.publish(tidecast.Batch{Bodies: [][]byte{nil}, Urgent: urgent, Label: tidecast.Labelling{Label: tidecast.Label{Subject: subject, Removes: true}}.Of})
}

func (d *busyDay) call(from int, r crew.Report) {
	status, err := d.mesh.Nodes[from].Send(d.t.Context(), callOf(r))
	if err == nil {
		_, err = d.mesh.Nodes[from].AwaitReport(meshtest.Context(d.t), status.ID)
	}
	if err != nil {
		d.t.Fatal(err)
	}
}

// move publishes positions of 200 boats.
func (d *busyDay) move(count int) {
	var bodies [][]byte
	for range count {
		d.moves++
		bodies = append(bodies, []byte(unit(fmt.Sprint("boat-", d.moves%200), fmt.Sprint("Boat ", d.moves%200), 5+float64(d.moves*7919%100003)/1e6, 51+float64(d.moves*104729%100019)/1e6)))
	}
	d.publish(tidecast.Batch{Bodies: bodies, Label: tidecast.Labelling{Label: tidecast.Label{Subject: "boats/"}, SubjectFrom: "id"}.Of})
}

// work makes 4 standing orders, 26 cancelled and 6 removed ones, 7 ended calls and a live one. Each ends 6 rounds after it began.
func (d *busyDay) work(updatesARound int) {
	const rounds, life = 45, 6
	for round := range rounds {
		switch subject := fmt.Sprint("orders/", round); {
		case round < 36 && round%9 == 2:
			d.standing = append(d.standing, fmt.Sprintf("Standing order %02d", round))
			d.order(subject, d.standing[len(d.standing)-1])
		case round < 36:
			d.order(subject, fmt.Sprintf("Ended order %02d", round))
		}
		if old := round - life; old >= 0 && old < 36 && old%9 != 2 {
			d.remove(fmt.Sprint("orders/", old), old%6 != 1)
		}
		switch {
		case round == 12:
			d.standing = append(d.standing, "Sinking")
			d.call(2, crew.Report{Kind: crew.SOS, Text: "Sinking"})
		case round < 42 && round%6 == 1:
			d.call(1, crew.Report{Kind: crew.SOS, Text: "Ended call"})
		case round < 42 && round%6 == 4:
			d.call(1, crew.Report{Kind: crew.Safe})
		}
		d.move(updatesARound)
	}
}

// keepMoving publishes 100 updates a second, in as many batches.
func (d *busyDay) keepMoving(batches int) {
	ctx, stop := context.WithCancel(d.t.Context())
	var mover sync.WaitGroup
	d.t.Cleanup(func() { stop(); mover.Wait() })
	mover.Go(func() {
		for due := time.Now(); sleep.For(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(batches)) {
			d.move(100 / batches)
		}
	})
}

// joinBehind starts the last tablet, with one link of so many packets a second.
func (d *busyDay) joinBehind(rate int) *meshtest.Node {
	relay := *d.mesh.Nodes[2]
	relay.Config.Listen = porttest.Reserve(d.t)
	throttle := exec.CommandContext(d.t.Context(), programtest.Build(d.t), "throttle", relay.Config.Listen, d.mesh.Nodes[2].Config.Listen, "--rate", fmt.Sprint(rate))
	if err := throttle.Start(); err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { _ = throttle.Wait() }) // it is killed
	(&meshtest.Mesh{Nodes: []*meshtest.Node{&relay, d.mesh.Nodes[3]}}).StartNode(1)
	return d.mesh.Nodes[3]
}

// refresh is what the page had in its panel at some moment.
type refresh struct {
	Seconds float64
	// Listed has the rows' words, and Ringing those that sound.
	Listed, Ringing []string
}

// watchPanel records every change of the panel, from before the page's first refresh.
func (s *screen) watchPanel() func() []refresh {
	s.OnEveryPage(`window.panels = [], addEventListener("DOMContentLoaded", () => new MutationObserver(() => {
		const rows = [...document.querySelectorAll("#alert-list li")], words = row => row.children[0].children[0].textContent + row.children[0].children[1].textContent;
		panels.push({seconds: Date.now() / 1000, listed: rows.map(words), ringing: rows.filter(row => row.className !== "unsure").map(words)});
	}).observe(document.querySelector("#alert-list"), {subtree: true, childList: true, characterData: true, attributeFilter: ["class"]}))`)
	return func() (all []refresh) {
		if err := json.Unmarshal([]byte(s.Value("JSON.stringify(panels)")), &all); err != nil {
			panic(err)
		}
		return all
	}
}

// watched opens a crew's map, and fails the test in the end if anything else has rung than what stands.
func (d *busyDay) watched(s *screen, node *meshtest.Node) {
	panels, began := s.watchPanel(), time.Now()
	s.run(d.t, node, "", keys.crewsLink, lonLat{5, 51})
	s.Slow(1)
	d.t.Cleanup(func() {
		firstAt, last := map[string]bool{}, ""
		for _, panel := range panels() {
			after := panel.Seconds - float64(began.UnixMilli())/1000
			if now := fmt.Sprintf("%d listed, %d ringing", len(panel.Listed), len(panel.Ringing)); now != last {
				last = now
				d.t.Logf("after %.1f s: %s", after, now)
			}
			for _, row := range panel.Listed {
				isRow := func(words string) bool { return strings.Contains(row, words) }
				if !slices.ContainsFunc(d.standing, isRow) && !firstAt[row] {
					firstAt[row] = true
					d.t.Errorf("after %.1f s the panel had %q", after, row)
				}
			}
		}
	})
}

// watchedByATAK connects to a new cot-out, and fails the test if it is sent any order or call but what stands. await waits for all of that.
func (d *busyDay) watchedByATAK(node *meshtest.Node) (await func()) {
	address, began := porttest.Reserve(d.t), time.Now()
	_, port, _ := net.SplitHostPort(address)
	bridge := exec.CommandContext(d.t.Context(), programtest.Build(d.t), "bridge", "cot-out", "--node", node.HTTP, "--port", port, "--state", d.t.TempDir())
	if err := bridge.Start(); err != nil {
		d.t.Fatal(err)
	}
	atak, err := net.Dial("tcp", address)
	for ctx := meshtest.Context(d.t); err != nil && sleep.For(ctx, 20*time.Millisecond); {
		atak, err = net.Dial("tcp", address)
	}
	if err != nil {
		d.t.Fatal(err)
	}
	heard := make(chan string, 1000)
	var reader sync.WaitGroup
	d.t.Cleanup(func() { _, _ = atak.Close(), bridge.Wait(); reader.Wait() }) // it is killed
	reader.Go(func() {
		for e, err := range cot.Read(atak) {
			if words := e.Remarks; err == nil && (strings.Contains(words, "Ended") || strings.Contains(words, "CANCELLED") || strings.Contains(words, "ENDED")) {
				d.t.Errorf("after %v ATAK was sent %q", time.Since(began), words)
			} else if e.IsUrgent() && !e.IsCancel() {
				d.t.Logf("after %.1f s ATAK has %.30q", time.Since(began).Seconds(), words)
				heard <- words
			}
		}
	})
	return func() {
		for lacking, ctx := slices.Clone(d.standing), meshtest.Context(d.t); len(lacking) > 0; {
			select {
			case words := <-heard:
				lacking = slices.DeleteFunc(lacking, func(standing string) bool { return standing == words })
			case <-ctx.Done():
				d.t.Fatalf("ATAK lacks %q", lacking)
			}
		}
	}
}

func (d *busyDay) awaitRinging(s *screen) {
	for _, words := range d.standing {
		s.shows("#alert-list li.sure", words)
	}
}

// The times that it logs are the figures of journal/order-of-reading.md.
func TestOnlyWhatStandsEverRingsOnANewTabletBehindASlowLink(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	programtest.Build(t)
	for name, batches := range map[string]int{"the link keeps up": 5, "the stream outruns the link": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, s := newDay(t), newScreen(t)
			d.work(1000)
			d.keepMoving(batches)
			late := d.joinBehind(40)
			d.watched(s, late)
			awaitATAK := d.watchedByATAK(late)
			s.shows("#alert-list", d.standing[len(d.standing)-1])
			d.standing = append(d.standing, "A new order")
			d.order("orders/new", "A new order")
			d.awaitRinging(s)
			awaitATAK()
			s.Until(`fetch("orders").then(answer => answer.json()).then(all => window.known = all.length) && window.known === 78`) // every urgent update has been read
		})
	}
}

func TestNothingRingsForWhatEndedBeforeATabletJoinedOrWhileItWasAway(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	d, s := newDay(t), newScreen(t)
	d.work(10)
	d.publish(tidecast.Batch{Urgent: true, Bodies: [][]byte{[]byte(event("7-9-1-1", "b-a-o-tbl", here, "")), []byte(event("7-9-1-1", "b-a-o-can", here, ""))}})
	d.mesh.StartNode(3)
	d.watched(s, d.mesh.Nodes[3])
	d.awaitRinging(s)

	d.mesh.Nodes[3].Stop()
	d.order("orders/brief", "Ended while it was away")
	d.move(100)
	d.remove("orders/brief", true)
	d.remove("orders/2", true) // which this crew has been told
	s.shows("#verdict", "The node is not answering")
	s.awaitSeconds(11)
	d.mesh.StartNode(3)
	s.shows("#alert-list li.sure", "CANCELLED: Standing order 02")
	s.Await("Live.")
}

func TestAnOldOrderThatCannotBeCheckedIsListedInSilenceUntilItCan(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	(&busyDay{t: t, mesh: mesh}).order("orders/1", "Leave now")
	mesh.Nodes[1].Await("the order", func(s tidecast.Status) bool { return s.Delivered == 1 })
	mesh.Nodes[0].Stop()
	mesh.Nodes[2].Stop()
	mesh.Nodes[1].Await("being cut off", func(s tidecast.Status) bool { return s.PostContact == tidecast.CutOff })
	s := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51})
	s.shows("#alert-list", "MAY HAVE ENDED", "Leave now")
	s.press("#fit")
	s.awaitSeconds(2)
	s.Until("!page.isSounding()")
	mesh.StartNode(0)
	mesh.StartNode(2)
	s.Until(`document.querySelector("#alert-list").innerText.startsWith("Leave now") && page.isSounding()`)
}

func TestATabletThatWasOffSaysThatAnOrderMayHaveExpired(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	s := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51})
	order(t, mesh, tidecast.Label{Subject: "orders/1", Expires: time.Hour}, "Leave now")
	const isPlain = `document.querySelector("#alert-list").innerText.startsWith("Leave now")`
	s.Until(isPlain)
	s.stop()
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	mesh.StartNode(1)
	_, s.stop = startWith(t, s.config, s.address)
	s.shows("#alert-list", "MAY HAVE EXPIRED", "Leave now")
	s.shows("#status", "Not known to be up to date")
	mesh.StartNode(0)
	mesh.StartNode(2)
	s.Until(isPlain)
}
