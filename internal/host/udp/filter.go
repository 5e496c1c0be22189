package udp

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// leastFiltered is how many datagrams must be dropped between two surveys to suggest a node's greetings, which come each second.
const leastFiltered = 3

// sourceFilter watches Linux's rp_filter. That drops all IPv4 from an address to which the machine has no route, broadcasts and
// ARP included, before any socket sees it. Only a privileged program could get round it, so the node can only tell of it.
type sourceFilter struct{ dropped float64 }

// droppingOn names the greeted cards that have the filter, if it has been dropping datagrams since the last call.
func (f *sourceFilter) droppingOn(l *lan) (cards []int) {
	before := f.dropped
	if f.dropped = filteredSoFar(); f.dropped < before+leastFiltered {
		return nil
	}
	for _, b := range l.broadcasts {
		if b.Source.Is4() && !b.Source.IsLoopback() && (hasFilter("all") || hasFilter(l.names[b.Card])) {
			cards = append(cards, b.Card)
		}
	}
	return slices.Compact(cards)
}

// filteredSoFar is zero on a system that does not say.
func filteredSoFar() float64 {
	if self, err := procfs.Self(); err == nil {
		if counts, err := self.Netstat(); err == nil && counts.IPReversePathFilter != nil {
			return *counts.IPReversePathFilter
		}
	}
	return 0
}

func hasFilter(card string) bool {
	setting, err := os.ReadFile("/proc/sys/net/ipv4/conf/" + card + "/rp_filter")
	return err == nil && !bytes.HasPrefix(setting, []byte("0"))
}

// filterTrouble passes over a card with IPv6, by which nodes find each other in spite of the filter, unless none is heard.
func (l *lan) filterTrouble(hearsPeers bool) []string {
	var names []string
	for _, card := range l.filtered {
		if !hearsPeers || !slices.ContainsFunc(l.broadcasts, func(b broadcast) bool { return b.Card == card && b.To.Addr().Is6() }) {
			names = append(names, l.names[card])
		}
	}
	if names == nil {
		return nil
	}
	return []string{fmt.Sprintf("rp_filter is dropping datagrams from another subnet, so no node there can be heard on %s: "+
		"on the machines of both subnets turn on IPv6, add a route to the other subnet, or set rp_filter to 0", strings.Join(names, " or "))}
}
