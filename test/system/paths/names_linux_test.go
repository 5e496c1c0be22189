package paths

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// answerTo has the host answer one-shot queries of multicast DNS for a name, as avahi does.
func (h *host) answerTo(name, card string, address [4]byte) {
	var socket *net.UDPConn
	if err := h.do(func() error {
		found, err := net.InterfaceByName(card)
		if err == nil {
			socket, err = net.ListenMulticastUDP("udp4", found, &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353})
		}
		return err
	}); err != nil {
		h.Fatal(err)
	}
	h.Cleanup(func() { _ = socket.Close() })
	go func() {
		for query := make([]byte, 1500); ; {
			size, from, err := socket.ReadFromUDP(query)
			if err != nil {
				return
			}
			var m dnsmessage.Message
			if m.Unpack(query[:size]) == nil && m.Questions[0].Name.String() == name+"." && m.Questions[0].Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET, TTL: 10}
				m.Response, m.Answers = true, []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: address}}}
				answer, _ := m.Pack()
				_, _ = socket.WriteToUDP(answer, from)
			}
		}
	}()
}

func TestANameInDotLocalIsFoundWithNoNameServerAndNoRoute(t *testing.T) {
	s := newSite(t)
	s.plainCable("lan", 1)
	s.post.answerTo("post.local", "lan", [4]byte{10, 0, 1, 1})
	s.post.sh("echo a-token-for-this-test >token")
	s.post.start("--http", ":7380", "--token-file", "token")
	s.tablet.start("--no-discovery", "--peer", "post.local")
	s.tablet.awaitSize(1407)
	if said := s.tablet.run(nil, program, "status", "--json", "--node", "post.local", "--token-file", "token"); !strings.Contains(string(said), `"post"`) {
		t.Errorf("the status is %s", said)
	}
}
