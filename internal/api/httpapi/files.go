package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/protocol/files"
)

// progressGap is the least time between the lines of a put's progress.
const progressGap = 200 * time.Millisecond

var emptyTail = regexp.MustCompile(`([=,]\s*)-\s*0+\b`)

func (s *Server) listFiles(w http.ResponseWriter, r *http.Request) {
	if !s.admitReader(w, r, false, tidecast.Cursor{}) {
		return
	}
	defer s.door.readerLeft()
	viewOf(func() (apiwire.Files, error) {
		all, err := s.node.Files(r.Context())
		return apiwire.Files{Files: all}, err
	})(w, r)
}

var conditions = []string{"If-Match", "If-None-Match", "If-Range", "If-Unmodified-Since"}

// aboutFile refuses a name that no file can have, and a condition that the post could not keep to.
func aboutFile(next func(w http.ResponseWriter, r *http.Request, name string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := tidecast.CheckFileName(r.PathValue("name"))
		if changes := r.Method == http.MethodPut || r.Method == http.MethodDelete; changes && slices.ContainsFunc(conditions, func(name string) bool { return r.Header.Get(name) != "" }) {
			err = errors.New("a file cannot be put or removed on a condition: leave out " + strings.Join(conditions, ", "))
		}
		if err != nil {
			refuseUnread(w, r, err)
			return
		}
		next(w, r, r.PathValue("name"))
	}
}

func (s *Server) getFile(w http.ResponseWriter, r *http.Request, name string) {
	if !s.admitReader(w, r, false, tidecast.Cursor{}) {
		return
	}
	defer s.door.readerLeft()
	connectionOf(r).mayPause.Store(true) // it holds one part at a time
	file, err := s.node.OpenFile(r.Context(), name)
	if err != nil {
		fail(w, readErrorCode(err), err)
		return
	}
	file.Name = ""
	about, _ := json.Marshal(file.File) // it always encodes
	w.Header().Set(apiwire.FileHeader, string(about))
	w.Header().Set("ETag", strconv.Quote(file.SHA256))
	// A file must never run as a page of this origin.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", "attachment")
	// net/http would answer a range of no bytes with one that ends before it starts.
	if file.Size == 0 {
		r.Header.Del("Range")
	} else if ranges := r.Header.Get("Range"); ranges != "" {
		r.Header.Set("Range", emptyTail.ReplaceAllString(ranges, fmt.Sprintf("${1}%d-", file.Size)))
	}
	// With no date, a client that resumes cannot take two versions of the same second for one.
	d := &download{ResponseWriter: w, ReadSeeker: file}
	http.ServeContent(d, r, "", time.Time{}, d)
	d.end()
}

// download holds an answer's header back until its first bytes are read, so that it can still say why they cannot be.
type download struct {
	http.ResponseWriter
	io.ReadSeeker
	code  int
	begun bool
	// Several ranges are read on a goroutine of their own.
	failure atomic.Pointer[error]
}

func (d *download) WriteHeader(code int) { d.code = code }

func (d *download) Read(into []byte) (int, error) {
	n, err := d.ReadSeeker.Read(into)
	if err != nil && !errors.Is(err, io.EOF) {
		d.failure.Store(&err)
	}
	return n, err
}

func (d *download) Write(data []byte) (int, error) {
	if !d.begun {
		d.begun = true
		d.ResponseWriter.WriteHeader(d.code)
	}
	return d.ResponseWriter.Write(data)
}

// end leaves an answer that has begun short of its length, which tells its client.
func (d *download) end() {
	if failure := d.failure.Load(); failure != nil && !d.begun {
		d.Header().Del("Content-Range")
		fail(d.ResponseWriter, readErrorCode(*failure), *failure)
	} else if !d.begun {
		d.ResponseWriter.WriteHeader(d.code)
	}
}

func (s *Server) putFile(w http.ResponseWriter, r *http.Request, name string) {
	upload := tidecast.Upload{Name: name, Content: stallGuard{r.Body, http.NewResponseController(w)}, Size: max(r.ContentLength, 0), SHA256: r.URL.Query().Get("sha256")}
	upload.Key, upload.New = givenKey(r), isSet(r, "new")
	err := upload.Check()
	if r.Header.Get("Content-Range") != "" {
		err = errors.New("to resume, send the whole file again: the post passes over the parts that it has")
	}
	if err != nil {
		refuseUnread(w, r, err)
	} else if isSet(r, "progress") {
		s.putWithProgress(w, r, upload)
	} else if file, err := s.node.PutFile(r.Context(), upload); err != nil {
		answerUnread(w, r, func() { failToPublish(w, err) })
	} else {
		reply(w, http.StatusOK, file)
	}
}

func (s *Server) putWithProgress(w http.ResponseWriter, r *http.Request, upload tidecast.Upload) {
	var last apiwire.PutProgress
	var toldAt time.Time
	tell := func() { // a client that has gone ends the request's context
		_, _, toldAt = json.NewEncoder(w).Encode(last), http.NewResponseController(w).Flush(), time.Now()
	}
	everyLine := !isSet(r, "answer_last")
	upload.Progress = func(accepted int64) {
		if last.Accepted = accepted; everyLine && (time.Since(toldAt) >= progressGap || upload.Size > 0 && files.OnlyLastPartIsLeft(upload.Size, accepted)) {
			tell()
		}
	}
	_, _ = r.Body.Read(nil) // which answers an Expect header
	answerUnread(w, r, func() {
		w.Header().Set("Content-Type", apiwire.OutcomeLines)
		w.Header().Set("X-Accel-Buffering", "no") // or nginx holds the progress back
		if file, err := s.node.PutFile(r.Context(), upload); err != nil {
			_, outcome := setback(w, err)
			last.Failure = &outcome
		} else {
			last.File = &file
		}
		tell()
	})
}

func (s *Server) removeFile(w http.ResponseWriter, r *http.Request, name string) {
	switch outcome, err := s.node.RemoveFileOnce(r.Context(), givenKey(r), name); {
	case err == nil || errors.As(err, new(*tidecast.PublishError)):
		reply(w, codeFor(w, outcome), apiwire.NewOutcome(outcome))
	default:
		fail(w, readErrorCode(err), err)
	}
}

func failToPublish(w http.ResponseWriter, err error) {
	code, outcome := setback(w, err)
	reply(w, code, outcome)
}

// setback is the post's answer, or else the refusal of the request. It sets Retry-After.
func setback(w http.ResponseWriter, err error) (code int, _ apiwire.Outcome) {
	if failed, ok := errors.AsType[*tidecast.PublishError](err); ok {
		return codeFor(w, failed.Outcome), apiwire.NewOutcome(failed.Outcome)
	}
	code, outcome := refusal(err)
	setRetryAfter(w, outcome)
	return code, apiwire.NewOutcome(outcome)
}
