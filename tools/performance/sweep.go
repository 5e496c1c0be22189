package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// sweep is the outcomes of several runs.
type sweep []*outcome

// spread returns the runs with the least, the median and the greatest of a figure. One that was not judged is the least.
func (s sweep) spread(figure func(*outcome) float64) (least, median, most *outcome) {
	sorted := slices.SortedStableFunc(slices.Values(s), func(a, b *outcome) int { return cmp.Compare(figure(a), figure(b)) })
	return sorted[0], sorted[len(sorted)/2], sorted[len(sorted)-1]
}

func byShare(o *outcome) float64  { return o.figures().ofCut }
func byDelay(o *outcome) float64  { return o.figures().p99S }
func byFrames(o *outcome) float64 { return orNaN(o.FramesPerDelivery) }

func (s sweep) misses() sweep { return slices.DeleteFunc(slices.Clone(s), (*outcome).passed) }

func (s sweep) kept() string { return fmt.Sprintf("%d of %d", len(s)-len(s.misses()), len(s)) }

// verdict counts the runs that kept every promise, and names each of the others.
func (s sweep) verdict() string {
	sentences := []string{s.kept() + " keep every promise."}
	for _, o := range s.misses() {
		sentences = append(sentences, fmt.Sprintf("`%s` %s.", cellText.Replace(o.Scenario), o.promises()))
	}
	return strings.Join(sentences, " ") + "\n"
}
