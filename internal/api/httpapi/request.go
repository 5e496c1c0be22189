package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

const lingerTime = time.Second

var errTooLarge = errors.New("the request is over its limit")

// strictly refuses a request that next would misread, or whose body is over limit bytes.
func strictly(next http.HandlerFunc, limit int64, parameters ...string) http.HandlerFunc {
	limited := http.MaxBytesHandler(next, limit)
	if limit > 0 && limit < math.MaxInt64 { // a stream has no length, and keeps its own accounts
		limited = withinBudget(limited, limit)
	}
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(checkQuery(r, parameters), checkBody(r, limit)); err != nil {
			refuseUnread(w, r, err)
			return
		}
		limited.ServeHTTP(w, r)
	}
}

// checkQuery matters because a lost publisher or cursor would repeat updates without a word.
func checkQuery(r *http.Request, parameters []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: percent-encode the query's values", err)
	}
	for name, values := range query {
		switch {
		case !slices.Contains(parameters, name):
			return fmt.Errorf("%.40q is no parameter of this request, which takes %s", name, cmp.Or(strings.Join(parameters, ", "), "none"))
		case len(values) > 1 && name != "to":
			return fmt.Errorf("%s is given %d times", name, len(values))
		case values[0] == "":
			return fmt.Errorf("%s is empty: give it a value, or leave it out", name)
		}
	}
	for _, flag := range []string{"urgent", "caught_up", "ends", "new", "named", "remove", "may_lose_label", "skips", "watch", "forget_keys", "dismiss", "progress", "answer_last"} {
		if _, err := strconv.ParseBool(query.Get(flag)); query.Has(flag) && err != nil {
			return fmt.Errorf("%s is %.40q: want %[1]s=true or %[1]s=false", flag, query.Get(flag))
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

// isUrgent is false for a value that checkQuery refuses.
func isUrgent(r *http.Request) bool { return isSet(r, "urgent") }

func isSet(r *http.Request, flag string) bool {
	set, _ := strconv.ParseBool(r.URL.Query().Get(flag))
	return set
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

// refusal is the answer to a request that is at fault, or that there is no room for.
func refusal(err error) (code int, _ tidecast.Outcome) {
	if over, ok := errors.AsType[*http.MaxBytesError](err); ok {
		err = fmt.Errorf("%w of %d bytes", errTooLarge, over.Limit)
	}
	outcome := tidecast.Outcome{Verdict: tidecast.Refused, Reason: err.Error()}
	switch {
	case errors.Is(err, errTooLarge) || errors.Is(err, apiwire.ErrTooLong) || errors.Is(err, tidecast.ErrValueTooLong) || errors.Is(err, tidecast.ErrReportTooLong) ||
		errors.Is(err, tidecast.ErrFileTooLarge):
		return http.StatusRequestEntityTooLarge, outcome
	case errors.Is(err, tidecast.ErrOutboxFull) || errors.Is(err, tidecast.ErrReportUnsaved) || errors.Is(err, tidecast.ErrNoRoomForFile):
		return http.StatusInsufficientStorage, outcome
	case errors.Is(err, errBusy) || errors.Is(err, errStalled):
		outcome.RetryAfter = time.Second
		return http.StatusServiceUnavailable, outcome
	}
	return http.StatusBadRequest, outcome
}

func refuse(w http.ResponseWriter, err error) {
	code, outcome := refusal(err)
	setRetryAfter(w, outcome)
	reply(w, code, apiwire.NewOutcome(outcome))
}

// refuseUnread is refuse for a client that may well send all of its body before it looks for an answer.
func refuseUnread(w http.ResponseWriter, r *http.Request, err error) {
	answerUnread(w, r, func() { refuse(w, err) })
}

// answerUnread answers at once, where net/http would first wait for more of the body.
func answerUnread(w http.ResponseWriter, r *http.Request, answer func()) {
	_ = http.NewResponseController(w).EnableFullDuplex() // failing that, the answer follows the reading
	w.Header().Set("Connection", "close")
	answer()
	linger(w, r, func() {})
}

// linger reads on for a moment, once others have stopped, and to the end of a body of known length that keeps coming.
// Closing on a client that is still sending would reset the connection, and lose it the last answer. Errors mean that it has gone.
func linger(w http.ResponseWriter, r *http.Request, awaitOthers func()) {
	control, began := http.NewResponseController(w), time.Now()
	_ = control.Flush()
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		c.answered.Store(true)
	}
	_ = control.SetReadDeadline(began.Add(lingerTime))
	awaitOthers()
	_ = control.SetReadDeadline(began.Add(lingerTime)) // a stallGuard may have lifted it
	for err := error(nil); err == nil; {
		if _, err = io.CopyN(io.Discard, r.Body, ownBytes); r.ContentLength > 0 && time.Since(began) < stallPatience {
			_ = control.SetReadDeadline(time.Now().Add(lingerTime))
		}
	}
}
