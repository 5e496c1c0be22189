package httpapi

import (
	"errors"
	"net/http"

	"tidecast"
)

// aboutOrder serves a request whose path names an order.
func aboutOrder(answer func(r *http.Request, order tidecast.Cursor) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		order, err := tidecast.ParseCursor(r.PathValue("order"))
		if err != nil {
			fail(w, http.StatusBadRequest, err)
			return
		}
		switch answered, err := answer(r, order); {
		case err == nil:
			reply(w, http.StatusOK, answered)
		case errors.Is(err, tidecast.ErrNoSuchOrder):
			fail(w, http.StatusNotFound, err)
		case errors.Is(err, tidecast.ErrNoReceiptsHere):
			fail(w, http.StatusConflict, err)
		default:
			fail(w, http.StatusServiceUnavailable, err)
		}
	}
}

func (s *Server) receipts(_ *http.Request, order tidecast.Cursor) (any, error) {
	return s.node.Receipts(order)
}

func (s *Server) acknowledge(r *http.Request, order tidecast.Cursor) (any, error) {
	err := s.node.Acknowledge(r.Context(), order)
	return map[string]any{"status": "acknowledged", "confirmed": s.node.AcknowledgementConfirmed(order)}, err
}
