package main

import (
	"fmt"
	"math"
)

// targetNodes is the size of site that the product is built for.
const targetNodes = 800

// headlineSection is the README's figures, from the same runs as the page's.
func headlineSection(l *lab) (string, error) {
	peers, err := readPeers(l.peers)
	if err != nil {
		return "", err
	}
	sites, err := l.anySite(0)
	if err != nil {
		return "", err
	}
	large, err := generate("spread", targetNodes, l.firstSeed, 0.01, target)
	if err != nil {
		return "", err
	}
	outcomes, err := l.runAll([]job{large})
	if err != nil {
		return "", err
	}
	percent := func(o *outcome) string { return number("%.0f%%", math.Floor(100*byShare(o)+1e-6)) }
	worst, median, best := sites.spread(byShare)
	_, _, slowest := sites.spread(byDelay)
	t := newTable("simulated", "result")
	t.row(fmt.Sprintf("%d small sites of every shape and radio, offered more than they can carry", len(sites)),
		fmt.Sprintf("The worst tablet gets **%s of the cut on the worst site** (`%s`), %s on the median and %s on the best. The worst p99 delay is %s. %s keep every promise.",
			percent(worst), worst.Scenario, percent(median), percent(best), slowest.figures().p99(), sites.kept()))
	t.row(fmt.Sprintf("%d nodes at %g updates of 1 KB a second", targetNodes, target.PPS),
		fmt.Sprintf("The worst tablet gets %s, with a p99 delay of %s. Each delivery costs %s radio frames.",
			percent(outcomes[0]), outcomes[0].figures().p99(), outcomes[0].frames()))
	t.row("Against the better of GossipSub and JetStream", fmt.Sprintf("%.2f times the rate, for the same air time.", peers.Tables[0].Mean))
	return t.String(), nil
}
