package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
)

// placesNamed is how many places a sentence lists.
const placesNamed = 20

// Findings says what the places can carry as they are.
func (p *Plan) Findings() string {
	var text strings.Builder
	post := p.Places[0]
	fmt.Fprintf(&text, "%d places, with the post at %s (latitude %.5f, longitude %.5f).\n\n", len(p.Places), post.Name, post.Lat, post.Lon)
	text.WriteString(p.words())
	switch cut := p.Narrowest.Capacity; {
	case p.Enough():
		fmt.Fprintf(&text, "The site can carry %g updates a second to every place, with no relay.\n", p.Rate)
	case p.OutOfReach != nil || cut < p.Packets:
		fmt.Fprintf(&text, "The site cannot carry %g updates a second to every place.\n", p.Rate)
	default:
		fmt.Fprintf(&text, "The site has too little to spare for %g updates a second.\n", p.Rate)
	}
	if p.OutOfReach != nil {
		fmt.Fprintf(&text, "Out of reach: %s.\n", p.some(p.OutOfReach))
	}
	if p.Narrowest.Beyond != nil {
		fmt.Fprintf(&text, "The narrowest cut passes %.0f packets a second, and that rate needs %.0f.\nBeyond it: %s.\n",
			math.Floor(p.Narrowest.Capacity), math.Ceil(p.Need()), p.some(p.Narrowest.Beyond))
	}
	for _, e := range p.Narrowest.Edges {
		a, b := p.Places[e.A], p.Places[e.B]
		if slices.Contains(p.Narrowest.Beyond, e.A) {
			a, b = b, a
		}
		fmt.Fprintf(&text, "  %s to %s: %.0f m, %.0f packets a second\n", a.Name, b.Name, metresBetween(a, b), e.Capacity)
	}
	return text.String() + p.groupWords(p.site(math.Inf(1)))
}

func (p *Plan) some(nodes []int) string {
	var names []string
	for _, node := range nodes[:min(len(nodes), placesNamed)] {
		names = append(names, p.name(node))
	}
	if more := len(nodes) - len(names); more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}

func (p *Plan) name(node int) string {
	if node < len(p.Places) {
		return p.Places[node].Name
	}
	return p.Relays[node-len(p.Places)].Name
}

func metresBetween(a, b places.Place) float64 { return distance(scenario.Point{}, a.OffsetTo(b)) }

// Proposal lists the relays.
func (p *Plan) Proposal() string {
	var text strings.Builder
	count := fmt.Sprintf("%d relays", len(p.Relays))
	if len(p.Relays) == 1 {
		count = "1 relay"
	}
	fmt.Fprintf(&text, "With %s, the narrowest cut is %.0f or more. Latitude and longitude:\n", count, math.Floor(p.RelievedCut))
	for _, relay := range p.Relays {
		nearest := slices.MinFunc(p.Places, func(a, b places.Place) int { return cmp.Compare(metresBetween(a, relay), metresBetween(b, relay)) })
		offset := nearest.OffsetTo(relay)
		bearing := int(math.Round(math.Atan2(offset[0], offset[1])/(math.Pi/4))+8) % 8
		fmt.Fprintf(&text, "  %s: %.6f, %.6f (%.0f m %s of %s)\n", relay.Name, relay.Lat, relay.Lon, metresBetween(nearest, relay),
			strings.Fields("north north-east east south-east south south-west west north-west")[bearing], nearest.Name)
	}
	return text.String()
}

// Risks says what the loss of any one relay or tablet would do.
func (p *Plan) Risks() string {
	losses := p.Losses()
	if len(losses) == 0 {
		return "The site keeps that rate if any one tablet or relay stops.\n"
	}
	var text strings.Builder
	text.WriteString("The site depends on each of these. Put a second tablet beside it, or have one ready:\n")
	for _, loss := range losses[:min(len(losses), placesNamed)] {
		var harms []string
		if loss.CutOff != nil {
			harms = append(harms, "cuts off "+p.some(loss.CutOff))
		}
		if loss.Stops {
			harms = append(harms, "stops the whole site, since the post needs two tablets to accept an update")
		} else if loss.Cut > 0 && loss.Cut < p.Need() {
			harms = append(harms, fmt.Sprintf("slows the site from %g to about %.0f updates a second", p.Rate, math.Floor(p.Rate*loss.Cut/p.Need())))
		}
		fmt.Fprintf(&text, "  Losing %s %s.\n", p.name(loss.Node), cmp.Or(strings.Join(harms, ", and "), "leaves some tablets with no link"))
	}
	if more := len(losses) - placesNamed; more > 0 {
		fmt.Fprintf(&text, "  Losing any of %d more does harm too, but no worse.\n", more)
	}
	return text.String()
}

// Outcome says how a trial went.
func (p *Plan) Outcome(trial *check.Result) string {
	verdict := "Not confirmed"
	if p.ConfirmedBy(trial) {
		verdict = "Confirmed"
	}
	if trial.Settled == nil {
		return fmt.Sprintf("%s in the simulator. %s\n", verdict, strings.Join(trial.Verdict, " "))
	}
	text := fmt.Sprintf("%s in the simulator: the worst tablet got %.0f of %g updates a second, and 99%% of them within %s.\n",
		verdict, p.delivered(trial.Settled), p.Rate, check.Seconds(trial.Settled.P99S))
	if err := trial.Err(); err != nil {
		text += err.Error() + ".\n"
	}
	return text
}
