package livemap

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/host/sleep"
)

const (
	// A crew that moves reports every movingGap, which a site of 6,000 can carry. One that stays within stillMetres reports every stillGap.
	movingGap, stillGap = 20 * time.Second, 2 * time.Minute
	stillMetres         = 20
	// freshFor is how long a fix stands for where the crew is.
	freshFor        = time.Minute
	metresPerDegree = 111_195
)

// locator knows where this tablet is, and tells the site.
type locator struct {
	mu    sync.Mutex
	place crew.Place
	at    time.Time
	// trouble is why the last report of it was not queued.
	trouble string
}

// fix is what the page draws as "You are here".
type fix struct {
	crew.Place
	Age     float64 `json:"age_s"`
	Trouble string  `json:"trouble,omitzero"`
}

// since counts sleep, for which the steady clock stops, though the wall clock may be put back.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

// last is zero until there has been one.
func (l *locator) last() fix {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.at.IsZero() {
		return fix{}
	}
	return fix{l.place, math.Round(since(l.at).Seconds()), l.trouble}
}

// report gives even an old fix, since that is where a search would start.
func (f fix) report(kind crew.Kind) crew.Report {
	r := crew.Report{Kind: kind, At: f.Place}
	if f.Age > freshFor.Seconds() {
		r.FixAge = f.Age
	}
	return r
}

// take is given fixes by the page, or by the Android app.
func (l *locator) take(w http.ResponseWriter, r *http.Request) {
	number := func(text string, steps float64) float64 {
		n, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return math.NaN()
		}
		return math.Round(n*steps) / steps
	}
	place := crew.Place{Lat: number(r.FormValue("lat"), 1e6), Lon: number(r.FormValue("lon"), 1e6), Accuracy: number(cmp.Or(r.FormValue("accuracy_m"), "0"), 1)}
	if !place.IsValid() {
		http.Error(w, "give lat and lon in degrees, not both 0, and any accuracy_m in metres, each with a decimal point", http.StatusBadRequest)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if age, err := time.ParseDuration(r.FormValue("age_s") + "s"); err != nil {
		l.place, l.at = place, time.Now()
	} else if l.at.IsZero() { // the page has it from before a restart
		l.place, l.at = place, time.Now().Add(-age.Abs())
	}
	w.WriteHeader(http.StatusNoContent)
}

// tell goes on until ctx ends. A position that cannot leave is replaced in the node's outbox by the next.
func (l *locator) tell(ctx context.Context, n node) {
	var told crew.Place
	for toldAt := (time.Time{}); sleep.For(ctx, time.Second); {
		r := l.last().report(crew.Position)
		if !r.At.IsValid() || r.FixAge > 0 || since(toldAt) < movingGap || since(toldAt) < stillGap && metresApart(told, r.At) < stillMetres {
			continue
		}
		trouble := ""
		if _, err := n.Send(ctx, tidecast.Report{Subject: string(crew.Position), Body: r.Encode()}); err != nil {
			trouble = plainly(err)
		} else {
			told, toldAt = r.At, time.Now()
		}
		l.mu.Lock()
		l.trouble = trouble
		l.mu.Unlock()
	}
}

// metresApart is near enough for places that are near each other.
func metresApart(a, b crew.Place) float64 {
	return metresPerDegree * math.Hypot(a.Lat-b.Lat, (a.Lon-b.Lon)*math.Cos(a.Lat*math.Pi/180))
}
