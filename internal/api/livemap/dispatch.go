package livemap

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"unicode/utf8"

	"tidecast/internal/api/crew"
	"tidecast/internal/api/geojson"
	"tidecast/internal/host/sleep"
)

const (
	orderSubjects, markerSubjects = "orders/", "markers/"
	longestName                   = 200 // letters
	longestExpiry                 = 30 * 24 * 60 * 60
)

// isKey knows the keys with which the page makes its requests safe to repeat.
var isKey = regexp.MustCompile(`^[0-9A-Za-z-]{1,64}$`).MatchString

var markerColours = map[string]string{"call": alarmColour, "hazard": "#e07b00", "shelter": "#1d7a3e", "place": "#1f6fd0"}

// dispatcher publishes for the post's operator. Any node but the post refuses all of it.
type dispatcher struct{ follower }

func (d dispatcher) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /dispatch/order", action(d.order))
	mux.Handle("POST /dispatch/cancel", action(d.cancel))
	mux.Handle("POST /dispatch/marker", action(d.mark))
	mux.Handle("POST /dispatch/remove", action(d.remove))
	mux.HandleFunc("GET /dispatch/receipts", func(w http.ResponseWriter, r *http.Request) { d.node.relay(w, r, "/v1/orders") })
	mux.HandleFunc("GET /dispatch/receipts/{order}", func(w http.ResponseWriter, r *http.Request) {
		d.node.relay(w, r, "/v1/orders/"+r.PathValue("order"))
	})
	return mux
}

type newOrder struct {
	Key  string `json:"key"`
	Text string `json:"text"`
	// Expires is 0 for an order that stands until it is cancelled.
	Expires uint `json:"expires_s"`
}

func (d dispatcher) order(ctx context.Context, o newOrder) error {
	text, query := strings.TrimSpace(o.Text), url.Values{"urgent": {"true"}, "subject": {orderSubjects + o.Key}}
	switch {
	case text == "" || utf8.RuneCountInString(text) > longestAlert:
		return fmt.Errorf("an order has 1 to %d letters", longestAlert)
	case o.Expires > longestExpiry:
		return errors.New("an order expires within 30 days, or never")
	case o.Expires > 0:
		query.Set("expires", fmt.Sprint(o.Expires, "s"))
	}
	return d.publish(ctx, o.Key, query, []byte(text))
}

// removal names an alert or a feature by its key.
type removal struct {
	Key    string `json:"key"`
	Target string `json:"target"`
}

// cancel tells the crews, who may be acting on the order. One that has no subject can only be answered in words.
func (d dispatcher) cancel(ctx context.Context, r removal) error {
	switch order := d.atlas.alertAt(r.Target); {
	case !order.isOrder() || order.Removal:
		return errors.New("the map has no such order")
	case order.Subject == "":
		return d.publish(ctx, r.Key, url.Values{"urgent": {"true"}}, []byte("CANCELLED: "+order.Text))
	default:
		return d.publish(ctx, r.Key, url.Values{"urgent": {"true"}, "subject": {order.Subject}, "remove": {"true"}}, nil)
	}
}

type newMarker struct {
	Key  string `json:"key"`
	Name string `json:"name"`
	Kind string `json:"kind"`
	crew.Place
}

func (d dispatcher) mark(ctx context.Context, m newMarker) error {
	name, subject := strings.TrimSpace(m.Name), markerSubjects+m.Key
	if name == "" || utf8.RuneCountInString(name) > longestName {
		return fmt.Errorf("a marker's name has 1 to %d letters", longestName)
	} else if markerColours[m.Kind] == "" || !m.IsValid() {
		return errors.New("a marker needs a known kind, and a place in degrees")
	}
	properties := map[string]string{"name": name, "kind": m.Kind, "color": markerColours[m.Kind]}
	return d.publish(ctx, m.Key, url.Values{"subject": {subject}}, geojson.NewFeature(subject, properties, geojson.GeometryOf("Point", [2]float64{m.Lon, m.Lat}))[0])
}

// remove takes a feature's subject out of the state too, unless other features would go with it.
func (d dispatcher) remove(ctx context.Context, r removal) error {
	if subject := d.atlas.ownSubject(r.Target); subject != "" {
		return d.publish(ctx, r.Key, url.Values{"subject": {subject}, "remove": {"true"}}, nil)
	} else if id := d.atlas.idOf(r.Target); id != "" {
		return d.publish(ctx, r.Key, nil, geojson.NewFeature(id, nil, nil)[0])
	}
	return errors.New("it has no id, and no subject of its own, so nothing can take it off the map")
}

func (d dispatcher) publish(ctx context.Context, key string, query url.Values, body []byte) error {
	if !isKey(key) {
		return errors.New("it needs a key")
	}
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	// A post that is busy, or is waiting for its witnesses, is asked again.
	for unsettled := false; ; {
		var accepted struct{ Cursor string }
		err := d.node.exchange(ctx, http.MethodPost, "/v1/updates?"+query.Encode(), "map "+key, body, &accepted)
		if err == nil {
			if query.Has("urgent") {
				d.atlas.own(placeOf(accepted.Cursor))
			}
			return nil
		}
		f, answered := errors.AsType[*failure](err)
		switch unsettled = unsettled || !answered || f.Verdict == "unknown"; {
		case answered && f.code >= http.StatusInternalServerError && sleep.For(ctx, retryGap):
		case unsettled:
			return fmt.Errorf("%w: %w", errUnsettled, err)
		default:
			return err
		}
	}
}

func (a *atlas) alertAt(key string) alert {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.board.alerts[key]
}

// ownSubject is that of a feature, if no other has it.
func (a *atlas) ownSubject(key string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if subject := a.state.Features[key].Subject; len(a.bySubject[subject]) == 1 {
		return subject
	}
	return ""
}

// idOf is that of a feature or a crew's report, if it has one.
func (a *atlas) idOf(key string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	e := a.state.Features[key]
	if a.crews.bySubject[key] != nil {
		e = a.crews.shown(key)
	}
	if id, named := strings.CutPrefix(key, geojson.KeyOf("")); named {
		return id
	} else if e.Report != nil {
		return e.Report.ID
	}
	return ""
}

// own keeps an order from sounding for its author, whether or not the map has read it yet.
func (a *atlas) own(p place) {
	a.mu.Lock()
	defer a.mu.Unlock()
	order := a.board.alerts[fmt.Sprint(p)]
	order.Key = fmt.Sprint(p)
	a.changeAlert(order.dismissed())
}
