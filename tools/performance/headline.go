package main

import (
	"fmt"
	"math"
	"slices"
)

// targetSite is the scenario of the headline's large site.
const targetSite = "even-800"

// headlineSection is the README's figures, from the same runs as the page's.
func headlineSection(l *lab) (string, error) {
	peers, err := readPeers(l.peers)
	if err != nil {
		return "", err
	}
	sweeps, err := l.everyLoad()
	if err != nil {
		return "", err
	}
	sites := slices.Concat(sweeps...)
	large, err := l.read(targetSite)
	if err != nil {
		return "", err
	}
	outcomes, err := l.runAll([]job{{Scenario: large, policy: defaultPolicy}})
	if err != nil {
		return "", err
	}
	percent := func(o *outcome) string { return number("%.0f%%", math.Floor(100*byShare(o)+1e-6)) }
	worst, _, _ := sites.spread(byShare)
	worstFlat, medianFlat, _ := sweeps[0].spread(byShare)
	t := newTable("simulated", "result")
	t.row(fmt.Sprintf("%d runs of small sites, under steady and uneven loads", len(sites)),
		fmt.Sprintf("In the worst run a tablet gets **%s** of the cut or load. Flat out, the worst site gets %s and the median %s. %s keep every promise.",
			percent(worst), percent(worstFlat), percent(medianFlat), sites.kept()))
	t.row(fmt.Sprintf("%d nodes at %s updates of 1 KB a second", large.Nodes, offered(large)),
		fmt.Sprintf("The worst tablet gets %s, with a p99 delay of %s s. Each delivery costs %s radio frames.",
			percent(outcomes[0]), outcomes[0].figures().p99(), outcomes[0].frames()))
	t.row("Against the better of GossipSub and JetStream", fmt.Sprintf("%.2f times the rate, for the same air time.", peers.Tables[0].Mean))
	return t.String(), nil
}
