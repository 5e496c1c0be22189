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
	return number("%.2f s", math.Ceil(value*100-1e-6)/100)
}

func orNaN(value *float64) float64 {
	if value == nil {
		return math.NaN()
	}
	return *value
}

func (o *outcome) frames() string { return number("%.2f", orNaN(o.FramesPerDelivery)) }
func (o *outcome) wasted() string { return number("%.1f%%", 100*orNaN(o.WastedDataShare)) }

// passed reports that every promise was judged and kept.
func (o *outcome) passed() bool { return o.OK() && o.Settled != nil }

func (o *outcome) promises() string {
	var broken []string
	kept := 0
	for _, verdict := range o.Promises.List() {
		if verdict.Kept != nil && *verdict.Kept {
			kept++
		} else if verdict.Kept != nil {
			broken = append(broken, verdict.Name)
		}
	}
	switch all := len(o.Promises.List()); {
	case len(o.Problems) > 0:
		return "**failed**: " + o.Problems[0]
	case len(o.Unserved) > 0:
		return fmt.Sprintf("**failed**: %d tablets got nothing", len(o.Unserved))
	case len(broken) > 0:
		return "**broken**: " + strings.Join(broken, ", ")
	case kept < all:
		return fmt.Sprintf("%d kept, %d not judged", kept, all-kept)
	}
	return "all kept"
}
