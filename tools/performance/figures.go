package main

import (
	"fmt"
	"math"
	"strings"

	"tidecast/internal/lab/check"
)

const notJudged = "–"

// figures is a run's rate and delay over one stretch of time. Those that were not judged are NaN.
type figures struct{ cutPPS, worstPPS, ofCut, p99S float64 }

// figures are those of the settled time.
func (o *outcome) figures() figures {
	if s := o.Settled; s != nil {
		return figures{s.CutPPS, s.WorstPPS, s.Share, s.P99S}
	}
	return figures{math.NaN(), math.NaN(), math.NaN(), math.NaN()}
}

// hardest is the figures of the churn, if the run has any.
func (o *outcome) hardest() figures {
	if c := o.Churn; c != nil {
		return figures{c.MeanCutPPS, c.WorstPPS, c.Share, c.P99S}
	}
	return o.figures()
}

func (f figures) cut() string   { return number("%.0f", f.cutPPS) }
func (f figures) rate() string  { return number("%.0f", f.worstPPS) }
func (f figures) share() string { return number("%.3f", math.Floor(f.ofCut*1000+1e-6)/1000) }
func (f figures) p99() string   { return seconds(f.p99S) }

func number(format string, value float64) string {
	if math.IsNaN(value) {
		return notJudged
	}
	return fmt.Sprintf(format, value)
}

// seconds rounds up, as share rounds down: against the product.
func seconds(value float64) string {
	if value >= check.Never {
		return "never"
	}
	return number("%.2f", math.Ceil(value*100-1e-6)/100)
}

func orNaN(value *float64) float64 {
	if value == nil {
		return math.NaN()
	}
	return *value
}

func (o *outcome) frames() string { return number("%.2f", orNaN(o.FramesPerDelivery)) }

// passed reports that every promise was judged and kept.
func (o *outcome) passed() bool { return o.OK() && o.Settled != nil }

// promises says how the run did, as the rest of a sentence.
func (o *outcome) promises() string {
	var broken []string
	for _, verdict := range o.Promises.List() {
		if verdict.Kept != nil && !*verdict.Kept {
			broken = append(broken, "`"+verdict.Name+"`")
		}
	}
	switch {
	case len(o.Problems) > 0:
		return "**fails**: " + o.Problems[0]
	case len(o.Unserved) > 0:
		return fmt.Sprintf("**fails**: %d tablets got nothing", len(o.Unserved))
	case len(broken) > 0:
		return "**breaks** " + strings.Join(broken, " and ")
	case o.Settled == nil:
		return "breaks none, but never settles for `rate` and `delay` to be judged"
	}
	return "keeps every promise"
}
