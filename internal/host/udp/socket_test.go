package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"
)

func TestSocketCarriesMoreThanABatchInOrder(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			from, err := Listen(address)
			if err != nil {
				t.Skip("this machine has no such address:", err)
			}
			to, err := Listen(address)
			if err != nil {
				t.Fatal(err)
			}
			const count = 120
			datagram := func(i int) []byte {
				// a long run of one size, and then short runs
				return bytes.Repeat([]byte{byte(i)}, []int{300, 300, 20, 20, 0, 1400, 1400, 300, 2000, 2000}[max(0, i-50)%10])
			}
			for i := range count {
				from.SendTo(to.Addr(), datagram(i))
				if i > 80 && i%2 == 0 {
					from.SendTo(netip.AddrPortFrom(to.Addr().Addr(), 0), nil) // one that fails must not stop the rest
				}
			}
			from.Flush()

			arrived, served := make(chan Arrival, count), make(chan struct{})
			go func() {
				defer close(served)
				to.Serve(func(batch []Arrival) {
					for _, a := range batch {
						arrived <- Arrival{From: a.From, Datagram: bytes.Clone(a.Datagram)}
					}
				})
			}()
			for i := range count {
				select {
				case a := <-arrived:
					if a.From != from.Addr() || !bytes.Equal(a.Datagram, datagram(i)) {
						t.Fatalf("datagram %d has %d bytes from %v", i, len(a.Datagram), a.From)
					}
				case <-time.After(10 * time.Second):
					t.Fatalf("datagram %d never arrived", i)
				}
			}
			if from.Close() != nil || to.Close() != nil {
				t.Error("closing failed")
			}
			<-served
		})
	}
}

func TestResolve(t *testing.T) {
	for peer, want := range map[string]string{
		"127.0.0.1": "127.0.0.1:7379", "127.0.0.1:9": "127.0.0.1:9", "::1": "[::1]:7379", "[::1]:9": "[::1]:9",
		":9": "", "127.0.0.1:0": "", "127.0.0.1:99999": "", "": "",
	} {
		if got, err := Resolve(peer); (err != nil) != (want == "") || err == nil && got.String() != want {
			t.Errorf("Resolve(%q) = %v, %v; want %q", peer, got, err, want)
		}
	}
}
