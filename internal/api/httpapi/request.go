package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

var errTooLarge = errors.New("the request is over its limit")

// strictly refuses a request that next would misread, or whose body is over limit bytes.
func strictly(next http.HandlerFunc, limit int64, parameters ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(checkQuery(r, parameters), checkBody(r, limit)); err != nil {
			refuse(w, err)
			return
		}
		http.MaxBytesHandler(next, limit).ServeHTTP(w, r)
	}
}

// checkQuery matters because a lost publisher or cursor would repeat updates without a word.
func checkQuery(r *http.Request, parameters []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: percent-encode the query's values", err)
	}
	for name := range query {
		if !slices.Contains(parameters, name) {
			return fmt.Errorf("%.40q is no parameter of this request, which takes %s", name, cmp.Or(strings.Join(parameters, ", "), "none"))
		}
	}
	return nil
}

func checkBody(r *http.Request, limit int64) error {
	switch {
	case r.ContentLength > limit:
		return &http.MaxBytesError{Limit: limit}
	case cmp.Or(r.Header.Get("Content-Encoding"), "identity") != "identity":
		return errors.New("the body must not be compressed")
	case strings.HasPrefix(r.Header.Get("Content-Type"), "multipart/form-data"):
		return errors.New("the body must not be a form: send the bytes alone, as curl's --data-binary does")
	}
	return nil
}

// number reads a query parameter.
func number(r *http.Request, name string, absent uint64) (uint64, error) {
	if !r.URL.Query().Has(name) {
		return absent, nil
	}
	text := r.URL.Query().Get(name)
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%s is %.40q, which is not a whole number", name, text)
	}
	return value, nil
}

// refusal is the answer to a request that is at fault.
func refusal(err error) (code int, _ apiwire.Outcome) {
	if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = fmt.Errorf("%w of %d bytes", errTooLarge, over.Limit)
	}
	code = http.StatusBadRequest
	if errors.Is(err, errTooLarge) || errors.Is(err, apiwire.ErrTooLong) {
		code = http.StatusRequestEntityTooLarge
	}
	return code, apiwire.Outcome{Verdict: tidecast.Refused, Reason: err.Error()}
}

func refuse(w http.ResponseWriter, err error) {
	code, outcome := refusal(err)
	reply(w, code, outcome)
}
