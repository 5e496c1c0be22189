package paths

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/host/udp"
	"tidecast/internal/testkit/denytest"
)

// asRadio, as the first argument, makes the test's program a bare radio. Its role and address follow.
const asRadio = "as-radio"

var speech = bytes.Repeat([]byte("x"), radio.MaxFrame)

// bareRadio plays a role. The speaker links to the lead and speaks without end. A listener exits once it has heard a run of its frames,
// and an unannounced radio once the lead has answered its call.
type bareRadio struct {
	radio.Driver
	role          string
	lead, speaker radio.Addr
	heard         int
}

func playRadio(role, listen string) error {
	var turn sync.Mutex
	r, start := &bareRadio{role: role}, time.Now()
	loop := func(input func(time.Duration, radio.Listener)) {
		turn.Lock()
		defer turn.Unlock()
		input(time.Since(start), r)
		r.Flush()
	}
	var err error
	turn.Lock()
	network := udp.Network{Listen: listen, Discovery: true, SiteKey: []byte("site"), Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
	if role == "unannounced" {
		network.Discovery, network.Peers = false, []string{"10.0.1.3"}
	}
	if r.Driver, err = network.Attach(loop, 1); err != nil {
		return err
	}
	r.SetBeacon([]byte(role))
	turn.Unlock()
	for done := false; !done; time.Sleep(20 * time.Millisecond) {
		loop(func(now time.Duration, node radio.Listener) {
			r.Wake(now, node)
			radio.SpeakerOf(r.Driver).Speak(r.lead, speech)
			done = r.heard >= 10 && role == "listener" || r.lead != 0 && role == "unannounced"
			if done && radio.SpeakerOf(r.Driver).GroupOf(r.lead) != 0 {
				err = errors.New("a radio with no discovery has a group")
			}
		})
	}
	return err
}

func (r *bareRadio) Scan(_ time.Duration, inReach []radio.Sighting) {
	for _, s := range inReach {
		if string(s.Beacon) == "speaker" {
			r.speaker = s.Peer
		} else if string(s.Beacon) == "lead" && r.role != "listener" && r.lead == 0 {
			if r.lead = s.Peer; r.role == "speaker" {
				r.Dial(s.Peer)
			}
		}
	}
}

func (r *bareRadio) Asked(_ time.Duration, peer radio.Addr)    { r.Answer(peer, true) }
func (r *bareRadio) Linked(time.Duration, radio.Addr)          {}
func (r *bareRadio) Unlinked(time.Duration, radio.Addr)        { r.lead = 0 }
func (r *bareRadio) Receive(time.Duration, radio.Addr, []byte) {}

func (r *bareRadio) Overhear(_ time.Duration, from radio.Addr, frame []byte) {
	if from == r.speaker && radio.SpeakerOf(r.Driver).GroupOf(from) != 0 && bytes.Equal(frame, speech) {
		r.heard++
	}
}

func TestGroupFramesReachEveryNodeOnTheWire(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(h *host, number int){
		"IPv4":              func(h *host, n int) { h.sh("ip address add 10.0.1.%d/24 dev lan", n) },
		"unrelated subnets": func(h *host, n int) { h.sh("ip address add 10.0.%d.1/24 dev lan", n) },
		"IPv6 alone":        func(h *host, _ int) { h.sh(ipv6On) },
		"Android": func(h *host, n int) {
			h.sh("ip address add 10.0.1.%d/24 dev lan", n)
			h.joinAsAndroid()
			h.addMobileData()
			h.deny(denytest.Netlink)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPost(t, 2)
			hosts, hub := []*host{s.post, s.newHost("tablet-1"), s.newHost("tablet-2")}, s.newHost("hub")
			hub.sh("ip link add hub type bridge; ip link set hub up")
			for i, h := range hosts {
				hub.sh("ip link add %s type veth peer name lan netns %d; ip link set %[1]s master hub up", card(i), h.thread)
				h.sh("ip link set lan up")
				prepare(h, i+2)
			}
			self, err := os.Executable()
			if err != nil {
				t.Fatal(err)
			}
			for i, role := range []string{"speaker", "lead"} {
				player := hosts[i].launch(nil, os.Stderr, self, asRadio, role, ":7379")
				t.Cleanup(func() { _, _ = player.Process.Kill(), player.Wait() })
			}
			var listeners sync.WaitGroup
			for i, h := range append(hosts, hosts[2]) { // beside the speaker, beside the lead, and two together
				listeners.Go(func() {
					if _, err := h.try(nil, self, asRadio, "listener", fmt.Sprint(":", 8000+i)); err != nil {
						t.Error(err)
					}
				})
			}
			listeners.Wait()
			if name == "IPv4" {
				s.post.run(nil, self, asRadio, "unannounced", ":9000")
			}
		})
	}
}
