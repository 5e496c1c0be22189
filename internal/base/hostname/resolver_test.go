package hostname

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// answerFor knows only post.test. It returns nil for any other name.
func answerFor(query []byte) []byte {
	var m dnsmessage.Message
	if m.Unpack(query) != nil || m.Questions[0].Name.String() != "post.test." {
		return nil
	}
	if m.Response, m.RecursionAvailable = true, true; m.Questions[0].Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 7}}}}
	}
	answer, _ := m.Pack()
	return answer
}

func serveAsAndroid(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		command, _ := bufio.NewReader(connection).ReadString(0)
		query, _ := base64.StdEncoding.DecodeString(strings.TrimSuffix(strings.TrimPrefix(command, "resnsend 0 0 "), "\x00"))
		if answer := answerFor(query); answer != nil {
			_, _ = connection.Write(append(binary.BigEndian.AppendUint32(make([]byte, 4), uint32(len(answer))), answer...))
		} else {
			const timedOut = int32(-110)
			_ = binary.Write(connection, binary.BigEndian, timedOut)
		}
		_ = connection.Close()
	}
}

func TestAndroidsResolverIsAskedWhereThereIsOne(t *testing.T) {
	t.Setenv(serverVariable, "")
	t.Chdir(t.TempDir()) // a socket's path must be short
	listener, err := net.Listen("unix", "resolver")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	go serveAsAndroid(listener)
	if resolver, _ := new(Way).chooseResolver("absent"); resolver != net.DefaultResolver {
		t.Error("with no such socket, resolv.conf is not used")
	}
	resolver, err := new(Way).chooseResolver("resolver")
	if err != nil || resolver == net.DefaultResolver {
		t.Fatal("the socket is not used:", err)
	}
	if found, err := resolver.LookupNetIP(t.Context(), "ip", "post.test."); fmt.Sprint(found) != "[127.0.0.7]" {
		t.Errorf("found %v, %v", found, err)
	}
	if found, err := resolver.LookupNetIP(t.Context(), "ip", "other.test."); err == nil {
		t.Errorf("a refusal gave %v", found)
	}
}

func TestANameServerCanBeGiven(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	go func() {
		for query := make([]byte, 1500); ; {
			size, from, err := server.ReadFrom(query)
			if err != nil {
				return
			}
			_, _ = server.WriteTo(answerFor(query[:size]), from)
		}
	}()
	t.Setenv(serverVariable, server.LocalAddr().String()+"\r")
	if found, err := new(Way).Lookup(t.Context(), "post.test."); fmt.Sprint(found) != "[127.0.0.7]" {
		t.Errorf("found %v, %v", found, err)
	}
	t.Setenv(serverVariable, "router")
	if _, err := new(Way).Lookup(t.Context(), "post.test."); err == nil || !strings.Contains(err.Error(), serverVariable) {
		t.Errorf("a server that is no address gave %v", err)
	}
}
