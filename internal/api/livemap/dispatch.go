package livemap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/api/geojson"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/site"
	"tidecast/internal/host/sleep"
)

const (
	orderSubjects, markerSubjects, removalSubjects = "orders/", "markers/", "removed/"
	longestName                                    = 200 // letters
	longestExpiry                                  = 30 * 24 * 60 * 60
)

// isKey knows the keys with which the page makes its requests safe to repeat.
var isKey = regexp.MustCompile(`^[0-9A-Za-z-]{1,64}$`).MatchString

var (
	errNotAccepted  = errors.New("the post has yet to accept it")
	errAwaitsOthers = errors.New("this node is waiting for others")
)

var markerColours = map[string]string{"call": alarmColour, "hazard": "#e07b00", "shelter": "#1d7a3e", "place": "#1f6fd0"}

// dispatcher publishes for the post's operator. Any node but the post refuses all of it.
type dispatcher struct{ follower }

func (d dispatcher) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /dispatch/order", action(d.order))
	mux.Handle("POST /dispatch/seen", action(d.markSeen))
	mux.Handle("POST /dispatch/cancel", action(d.cancel))
	mux.Handle("POST /dispatch/marker", action(d.mark))
	mux.Handle("POST /dispatch/remove", action(d.remove))
	mux.Handle("POST /dispatch/device", action(d.confirmDevice))
	mux.HandleFunc("GET /dispatch/members", func(w http.ResponseWriter, r *http.Request) { d.node.relay(w, r, "/v1/members") })
	mux.HandleFunc("GET /dispatch/receipts", func(w http.ResponseWriter, r *http.Request) { d.node.relay(w, r, "/v1/orders") })
	mux.HandleFunc("GET /dispatch/receipts/{order}", func(w http.ResponseWriter, r *http.Request) {
		d.node.relay(w, r, "/v1/orders/"+r.PathValue("order"))
	})
	return mux
}

type newOrder struct {
	Key  string `json:"key"`
	Text string `json:"text"`
	// To is empty for an order to all, and At is nil for one with no place.
	To []string    `json:"to"`
	At *crew.Place `json:"at"`
	// Answers, if set, names the call that it is a reply to.
	Answers tidecast.Name `json:"answers"`
	// Expires is 0 for an order that stands until it is cancelled.
	Expires uint `json:"expires_s"`
	// IsFirst says that this draft has not been tried before.
	IsFirst bool `json:"first"`
}

func (d dispatcher) order(ctx context.Context, o newOrder) error {
	text, query := strings.TrimSpace(o.Text), url.Values{"urgent": {"true"}, "subject": {orderSubjects + o.Key}, "to": o.To}
	body := []byte(text)
	if !o.Answers.IsZero() {
		query.Set("subject", picture.AnswerTo(o.Answers)+"/"+o.Key)
	}
	if o.At != nil && o.At.IsValid() {
		body = pointAt(*o.At, orderSubjects+o.Key, map[string]string{"name": text})
	}
	switch {
	case o.At != nil && !o.At.IsValid():
		return noPlace(*o.At)
	case text == "" || utf8.RuneCountInString(text) > longestAlert:
		return fmt.Errorf("an order has 1 to %d letters", longestAlert)
	case o.Expires > longestExpiry:
		return errors.New("an order expires within 30 days, or never")
	case o.Expires > 0:
		query.Set("expires", fmt.Sprint(o.Expires, "s"))
	}
	isOld, err := d.offer(ctx, o.Key, query, body)
	if isOld && o.IsFirst { // the map has yet to read that order, or has forgotten it
		return errSpent
	}
	return err
}

// removal names an alert or a feature by its key. A crew's next report takes the same key, so Name says which the dispatcher saw.
type removal struct {
	Key    string        `json:"key"`
	Target string        `json:"target"`
	Name   tidecast.Name `json:"name"`
}

// cancel tells the crews, who may be acting on the order. It takes the order's subject out of the state, if that has only this order.
func (d dispatcher) cancel(ctx context.Context, r removal) error {
	switch order, isCancelled := d.atlas.orderAt(r.Target); {
	case !order.isOrder() || order.Removal:
		return errors.New("the map has no such order")
	case isCancelled:
		return nil
	case order.Subject == "" || order.Shared || order.hasEnded():
		return d.publish(ctx, r.Key, url.Values{"urgent": {"true"}, "subject": {picture.EndingOf(order.Name)}}, []byte("CANCELLED: "+order.Text))
	default:
		query := removalOf(order.Subject, order.mark)
		query.Set("urgent", "true")
		return d.publish(ctx, r.Key, query, nil)
	}
}

// removalOf is meant for the value that the dispatcher saw. Another side of a split may have given the subject a newer one.
func removalOf(subject string, seen mark) url.Values {
	query := url.Values{"subject": {subject}, "remove": {"true"}}
	if seen.At > 0 {
		query.Set("as_of", time.UnixMilli(seen.At).UTC().Format(time.RFC3339Nano))
	}
	return query
}

type newMarker struct {
	Key  string `json:"key"`
	Name string `json:"name"`
	Kind string `json:"kind"`
	crew.Place
	// IsFirst is as in an order.
	IsFirst bool `json:"first"`
}

func (d dispatcher) mark(ctx context.Context, m newMarker) error {
	name, subject := strings.TrimSpace(m.Name), markerSubjects+m.Key
	if name == "" || utf8.RuneCountInString(name) > longestName {
		return fmt.Errorf("a marker's name has 1 to %d letters", longestName)
	} else if markerColours[m.Kind] == "" {
		return errors.New("a marker needs a known kind")
	} else if !m.IsValid() {
		return noPlace(m.Place)
	}
	properties := map[string]string{"name": name, "kind": m.Kind, "color": markerColours[m.Kind]}
	isOld, err := d.offer(ctx, m.Key, url.Values{"subject": {subject}}, pointAt(m.Place, subject, properties))
	if err == nil {
		d.atlas.placed.Store(m.Key, true)
	}
	if isOld && m.IsFirst {
		return errSpent
	}
	return err
}

func pointAt(p crew.Place, id string, properties map[string]string) []byte {
	return geojson.NewFeature(id, properties, geojson.GeometryOf("Point", [2]float64{p.Lon, p.Lat}))[0]
}

func noPlace(p crew.Place) error {
	return fmt.Errorf("%v, %v is no place: the latitude comes first and is from -90 to 90, the longitude is from -180 to 180, and they are not both 0", p.Lat, p.Lon)
}

// remove takes a feature's subject out of the state too, unless something else would go with it.
func (d dispatcher) remove(ctx context.Context, r removal) error {
	e, ownsSubject := d.atlas.entryAt(r.Target)
	if e.unit == "" { // it has gone already
		return nil
	}
	id := e.unit.UID()
	subject := removalSubjects + picture.Digest([]byte(id))[:32]
	switch {
	case e.Report != nil:
		subject = picture.EndingOf(cmp.Or(r.Name, e.Name))
		for _, name := range d.atlas.sendingsBefore(e.unit, cmp.Or(r.Name, e.Name)) {
			query := url.Values{"subject": {picture.EndingOf(name)}}
			if err := d.publish(ctx, picture.Digest([]byte(r.Key+name.String())), query, geojson.NewFeature(id, nil, nil)[0]); err != nil {
				return err
			}
		}
	case e.isAlert && (e.Shared || r.Target != geojson.KeyOf(id)): // its subject may have a newer alarm, on the other side of a split
		subject = picture.EndingOf(e.Name)
	case ownsSubject:
		query := removalOf(e.Subject, e.mark)
		if e.Urgent && !e.isAlert { // it is an order's place, and crews may be acting on that order
			query.Set("urgent", "true")
		}
		return d.publish(ctx, r.Key, query, nil)
	}
	return d.publish(ctx, r.Key, url.Values{"subject": {subject}}, geojson.NewFeature(id, nil, nil)[0])
}

type deviceOwner struct {
	Key    string `json:"key"`
	Device string `json:"device"`
	Crew   string `json:"crew"`
}

// confirmDevice lets a crew end the alarms that the post hears from a device by itself.
func (d dispatcher) confirmDevice(ctx context.Context, o deviceOwner) error {
	if o.Device == "" || o.Crew == "" {
		return errors.New("it needs a device and a crew")
	}
	query := url.Values{"subject": {picture.DeviceSubject(o.Device)}}
	err := d.publish(ctx, o.Key, query, []byte(o.Crew))
	if err != nil && strings.Contains(err.Error(), site.Exactly(o.Crew)) { // it is another's call sign. Earlier releases' screens know only the plain form.
		return d.publish(ctx, o.Key, query, []byte(site.Exactly(o.Crew)))
	}
	return err
}

func (d dispatcher) publish(ctx context.Context, key string, query url.Values, body []byte) error {
	_, err := d.offer(ctx, key, query, body)
	return err
}

// offer also reports whether the post had the update before this call. Its error is errUnsettled if this call may have published it.
func (d dispatcher) offer(ctx context.Context, key string, query url.Values, body []byte) (isOld bool, _ error) {
	if !isKey(key) {
		return false, errors.New("it needs a key")
	}
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	label := ownOrder{query.Get("subject"), query.Has("remove")}
	d.atlas.expect(label, query.Has("urgent"))
	// A post that is busy, or is waiting for its witnesses, is asked again.
	var lastAnswer error
	for unsettled, isNew := false, d.atlas.untried.take(key); ; {
		if query.Del("new"); isNew && !unsettled {
			query.Set("new", "true")
		}
		outcome, err := d.node.Offer(ctx, "map "+key, query, body)
		if err == nil {
			return outcome.Repeat && !unsettled, nil
		}
		refused, isJudged := errors.AsType[*tidecast.PublishError](err)
		isBusy := errors.Is(err, client.ErrBusy) || isJudged && (refused.Verdict == tidecast.Unknown || refused.RetryAfter > 0)
		answered := isBusy || !errors.Is(err, client.ErrUnreachable)
		isStuck := answered && len(d.health.node().Awaited) > 0
		switch {
		case isStuck:
			err = errAwaitsOthers
		case isJudged:
			err = errors.New(refused.Reason)
		case !answered && ctx.Err() != nil:
			err = cmp.Or(lastAnswer, errNotAccepted)
		case !answered:
			err = errNoAnswer
		}
		switch lastAnswer, unsettled = err, unsettled || !answered || isJudged && refused.Verdict == tidecast.Unknown && !refused.Untaken; {
		case isBusy && !isStuck && sleep.For(ctx, retryGap) && hasTime(ctx, retryGap):
		case unsettled:
			return false, fmt.Errorf("%w: %w", errUnsettled, err)
		default:
			d.atlas.expect(label, false)
			return false, err
		}
	}
}

// hasTime keeps a try from being cut short, which would leave in doubt what every answer so far has refused.
func hasTime(ctx context.Context, needed time.Duration) bool {
	deadline, _ := ctx.Deadline()
	return time.Until(deadline) > needed
}

// orderAt also reports whether the crews have been told that it is cancelled.
func (a *atlas) orderAt(key string) (order alert, isCancelled bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	order = a.board.alerts[key]
	latest := a.picture.Latest(order.Subject)
	isRemoved := latest != nil && latest.Removes && latest.Urgent && order.hasEnded()
	return order, isRemoved || a.picture.Latest(picture.EndingOf(order.Name)) != nil
}

// entryAt also reports whether its subject shows nothing else.
func (a *atlas) entryAt(key string) (e entry, ownsSubject bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	e = a.entries[key]
	for other, beside := range a.entries {
		if other != key && beside.Subject == e.Subject {
			return e, false
		}
	}
	for _, other := range a.board.alerts {
		if other.Subject == e.Subject && other.Seq != e.Seq && !other.hasEnded() {
			return e, false
		}
	}
	return e, e.Subject != "" && len(a.leftOut) == 0
}

// sendingsBefore names a crew's reports of one thing that the named one hides. ATAK shows them to those whom that is not addressed to,
// and an earlier press of SOS would stand again with the next.
func (a *atlas) sendingsBefore(key picture.Key, seen tidecast.Name) (names []tidecast.Name) {
	words := a.picture.Look(key).Words
	at := slices.IndexFunc(words, func(w picture.Said) bool { return w.Name == seen })
	for _, w := range words {
		if at >= 0 && w.Stands() && w.Sender != "" && w.Before(&words[at]) && (w.Kind == words[at].Kind || words[at].Kind == picture.Alarm) && !slices.Contains(names, w.Name) {
			names = append(names, w.Name)
		}
	}
	if at < 0 {
		words, at = a.picture.Look(picture.KeyOfMessage(seen.String())).Words, 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, held := range slices.Sorted(maps.Keys(a.calls)) {
		for _, call := range a.picture.Calls(a.picture.Look(held)) {
			if at < len(words) && call.Call == key.UID() && call.Name != seen && call.Before(words[at].Word) && !slices.Contains(names, call.Name) {
				names = append(names, call.Name)
			}
		}
	}
	return names
}

// ownOrder is the label of an order or a cancellation.
type ownOrder struct {
	subject string
	removes bool
}

// expect keeps an order from sounding for its author, whenever it comes.
func (a *atlas) expect(label ownOrder, isExpected bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if delete(a.own, label); isExpected {
		a.own[label] = true
	}
}
