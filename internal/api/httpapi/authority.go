package httpapi

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"sync"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

var errNoProof = errors.New("this needs the node's token, or proof that the caller can read the node's folder, which `tidecast promote` and `tidecast republish` give")

// challenge is the text that the next proof must answer. Each is good for one command.
type challenge struct {
	mu   sync.Mutex
	text string
}

func (c *challenge) current() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.text == "" {
		c.text = rand.Text()
	}
	return c.text
}

func (c *challenge) spend(answered func(text string) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.text == "" || !answered(c.text) {
		return false
	}
	c.text = ""
	return true
}

// setChallenge sets none where the guard has already seen the token.
func (s *Server) setChallenge() (apiwire.Challenge, error) {
	if s.token != "" {
		return apiwire.Challenge{}, nil
	}
	folder, err := s.node.Dir()
	return apiwire.Challenge{Text: s.challenge.current(), Folder: folder}, err
}

// proven reports whether a request is the operator's, and otherwise refuses it.
func (s *Server) proven(w http.ResponseWriter, r *http.Request) bool {
	proof, _ := hex.DecodeString(r.Header.Get(apiwire.ProofHeader))
	if s.token == "" && !s.challenge.spend(func(text string) bool { return s.node.CheckProof(text, proof) }) {
		fail(w, http.StatusForbidden, errNoProof)
		return false
	}
	return true
}

func (s *Server) promote(w http.ResponseWriter, r *http.Request) {
	if err := checkQuery(r, []string{"forget_keys"}); err != nil { // or a mistyped one would promote
		refuse(w, err)
		return
	}
	if !s.proven(w, r) {
		return
	}
	command := s.node.Promote
	if isSet(r, "forget_keys") {
		command = s.node.ForgetKeys
	}
	s.confirm(w, r, command())
}

// confirm answers an operator's command with the status, or with why the node would not do it.
func (s *Server) confirm(w http.ResponseWriter, r *http.Request, err error) {
	if err != nil {
		fail(w, http.StatusConflict, err)
		return
	}
	viewOf(s.node.Status)(w, r)
}

func parseKey(text string) (ed25519.PublicKey, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil, errors.New("a key is 64 hex digits")
	}
	return key, nil
}

func (s *Server) holder(w http.ResponseWriter, r *http.Request) {
	var key ed25519.PublicKey
	query := r.URL.Query()
	cursor, err := tidecast.ParseCursor(query.Get("cursor"))
	if err != nil || cursor.Term.IsZero() {
		err = errors.New("cursor must be an update's whole cursor")
	} else if query.Has("key") {
		key, err = parseKey(query.Get("key"))
	}
	if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	viewOf(func() (tidecast.Holder, error) { return s.node.Holder(cursor, key) })(w, r)
}

func (s *Server) tenure(w http.ResponseWriter, r *http.Request) {
	key, err := parseKey(r.PathValue("key"))
	if err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	viewOf(func() (tidecast.Tenure, error) { return s.node.Tenure(key) })(w, r)
}

func (s *Server) republish(w http.ResponseWriter, r *http.Request) {
	if !s.proven(w, r) {
		return
	}
	dismiss, err := strconv.ParseBool(cmp.Or(r.URL.Query().Get("dismiss"), "false"))
	if err != nil {
		fail(w, http.StatusBadRequest, errors.New("dismiss is true or false"))
	} else {
		s.confirm(w, r, s.node.RepublishContext(r.Context(), r.URL.Query().Get("post"), dismiss))
	}
}
