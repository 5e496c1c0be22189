package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// labelRule is how a request's updates get their labels, or nil.
func labelRule(r *http.Request) (func([]byte) (tidecast.Label, error), error) {
	query := r.URL.Query()
	l := tidecast.Labelling{Label: tidecast.Label{Subject: query.Get("subject"), Removes: isSet(r, "remove")}, SubjectFrom: query.Get("subject_from")}
	if query.Has("to") {
		l.To = tidecast.To(query["to"]...)
	}
	if l.To != "" && !isUrgent(r) {
		return nil, errors.New("only an urgent update can be addressed")
	}
	if text := query.Get("expires"); text != "" {
		if l.Expires, _ = time.ParseDuration(text); l.Expires <= 0 {
			return nil, fmt.Errorf("expires is %.40q: want a time above zero with its unit, such as 90s, 10m or 48h", text)
		}
	}
	if text := query.Get("as_of"); text != "" && l.AsOf.UnmarshalText([]byte(text)) != nil {
		return nil, fmt.Errorf("as_of is %.40q: want an update's time, such as 2030-01-31T09:00:02.118Z", text)
	}
	if query.Has("stamp") {
		if err := l.Stamp.UnmarshalText([]byte(query.Get("stamp"))); err != nil {
			return nil, err
		} else if l.Stamp.IsZero() {
			return nil, errors.New("a stamp must be above zero")
		}
	}
	if bodyFormat(r) == apiwire.Labelled && l != (tidecast.Labelling{}) {
		return nil, errors.New("with format=labelled each update brings its own subject and expiry")
	}
	return l.Rule()
}

// batchOf checks the labels before the node does, so that a request at fault gets the code for that.
func batchOf(r *http.Request, bodies [][]byte) (tidecast.Batch, error) {
	rule, err := labelRule(r)
	for i := 0; rule != nil && err == nil && i < len(bodies); i++ {
		_, err = rule(bodies[i])
	}
	return tidecast.Batch{Bodies: bodies, Label: rule, Urgent: isUrgent(r)}, err
}
