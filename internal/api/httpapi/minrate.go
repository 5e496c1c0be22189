package httpapi

import (
	"fmt"
	"net/http"
	"strconv"

	"tidecast/internal/protocol/ledger"
)

func (s *Server) setMinRate(w http.ResponseWriter, r *http.Request) {
	text := r.URL.Query().Get("pps")
	if rate, err := strconv.ParseFloat(text, 64); err != nil {
		refuse(w, fmt.Errorf("pps is %.40q: want a number of packets a second", text))
	} else if err := ledger.CheckMinRate(rate); err != nil {
		refuse(w, err)
	} else {
		s.confirm(w, r, s.node.SetMinRate(rate))
	}
}

func (s *Server) resetMinRate(w http.ResponseWriter, r *http.Request) {
	s.confirm(w, r, s.node.ResetMinRate())
}
