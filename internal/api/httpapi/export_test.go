package httpapi

import (
	"net/http"
	"time"
)

// SetKeylessPatience spares a test the wait.
func (s *Server) SetKeylessPatience(patience time.Duration) { s.keylessPatience = patience }

var ExcerptOf = excerptOf

// WatchWrites has a server's writes soon stall, and soon be given up. As each request ends, it tells how they went.
func (s *Server) WatchWrites(tell func(error)) {
	routes := s.routes
	s.routes = http.NewServeMux()
	s.routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		c := connectionOf(r)
		c.patience /= 100
		_ = c.SetWriteBuffer(4 << 10)
		routes.ServeHTTP(w, r)
		tell(http.NewResponseController(w).Flush())
	})
}
