package hostname

import (
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

var post, sender = dnsmessage.MustNewName("post.local."), netip.MustParseAddr("10.0.0.1")

func answerOfThree(t testing.TB) []byte {
	record := func(name string, last byte) dnsmessage.Resource {
		return dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName(name)}, Body: &dnsmessage.AResource{A: [4]byte{10, 0, 0, last}}}
	}
	answer, err := (&dnsmessage.Message{
		Header: dnsmessage.Header{Response: true}, Answers: []dnsmessage.Resource{record("post.local.", 9), record("other.local.", 2), record("Post.local.", 1)},
	}).Pack()
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestAnAnswerGivesTheNamesAddressesWithItsSendersFirst(t *testing.T) {
	if got := addressesIn(answerOfThree(t), post, sender); !slices.Equal(got, []netip.Addr{sender, netip.MustParseAddr("10.0.0.9")}) {
		t.Errorf("it gives %v", got)
	}
}

func FuzzAddressesIn(f *testing.F) {
	f.Add(answerOfThree(f))
	f.Fuzz(func(t *testing.T, answer []byte) {
		if found := addressesIn(answer, post, sender); slices.ContainsFunc(found, func(a netip.Addr) bool { return !a.Is4() }) {
			t.Errorf("an answer over IPv4 gives %v", found)
		}
	})
}
