package bridges

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/programtest"
)

// startPanelSite has five nodes that all hear each other, of which the second is a spare.
func startPanelSite(t *testing.T) mqttSite {
	broker, r := startBroker(t), &row{t: t, program: programtest.Inside(), site: filepath.Join(t.TempDir(), "site"), state: t.TempDir()}
	run(t, r.program, "site", "init", "--dir", r.site, "--tablets", "4")
	run(t, r.program, "site", "spare", "--dir", r.site, "tablet-1")
	var peers []string
	for _, name := range strings.Fields("post tablet-1 tablet-2 tablet-3 tablet-4") {
		peers = append(peers, "--peer", r.startNode(name, peers))
	}
	r.post, r.far = r.http[0], r.http[4]
	r.await(1, "the spare to know the panel", func(s tidecast.Status) bool { return s.Takeover && len(s.Panel) >= 3 })
	return mqttSite{r, broker, r.follow()}
}

func TestEveryReadingComesOnceAndInOrderThroughATakeoverAndTheHandBack(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, c := range map[string]struct {
		signal syscall.Signal
		// withBridge fails the post's whole machine. Otherwise its bridge lives, and may follow to the spare.
		withBridge, follows bool
	}{
		"the machine dies":                     {syscall.SIGKILL, true, false},
		"the machine freezes":                  {syscall.SIGSTOP, true, false},
		"the node dies":                        {syscall.SIGKILL, false, false},
		"the node freezes":                     {syscall.SIGSTOP, false, false},
		"the node dies, its bridge follows":    {syscall.SIGKILL, false, true},
		"the node freezes, its bridge follows": {syscall.SIGSTOP, false, true},
		"the machine freezes, and follows":     {syscall.SIGSTOP, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, flags := startPanelSite(t), "--topic g/# --urgent-topic g/orders"
			spare := s.bridge("mqtt", strings.Fields(flags+" --broker "+s.broker.address+" --node "+s.http[1]+" --state "+t.TempDir())...)
			if spare.await("standing by"); c.follows {
				flags += " --spare " + s.http[1]
			}
			failing := []*process{s.nodes[0], s.with(flags)}
			if !c.withBridge {
				failing = failing[:1]
			}
			topics, sent := []string{"g/1", "g/2", "g/orders"}, 0
			senseUntil := func(post int) {
				eventually(t, "readings to be accepted at that post", func() bool {
					for _, topic := range topics {
						s.broker.send(topic, sent+1, sent+2)
					}
					sent += 2
					status, err := client.New(s.http[post], "").Status(t.Context())
					return err == nil && status.Accepting && sent > 20 && len(s.readings("g/1")) >= sent-4
				})
			}
			senseUntil(0)
			for _, p := range failing {
				p.signal(c.signal)
			}
			senseUntil(1)
			for _, p := range failing {
				if p.signal(syscall.SIGCONT); c.signal == syscall.SIGKILL {
					p.again()
				}
			}
			s.await(0, "the post to hear of the takeover", func(s tidecast.Status) bool { return s.Term > 1000 })
			senseUntil(0)
			for _, topic := range topics {
				s.expectOnce(topic, sent)
			}
		})
	}
}
