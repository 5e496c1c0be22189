package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"tidecast/internal/base/packet"
)

// rank says whose room a request may use. None can use up that of a higher one.
type rank int

const (
	routineRank rank = iota
	// rescueRank is for following orders and calls, which may go on for ever, and for an operator's commands.
	rescueRank
	// orderRank is for giving an order, a mark or a report, and for the status, by which a client finds the post.
	orderRank
)

var rescueRoutes = []string{"/v1/heard", "/v1/calls", "/v1/orders", "/v1/outbox", "/v1/members", "/v1/challenge", "/v1/promote", "/v1/appoint", "/v1/revoke"}

func rankOf(r *http.Request) rank {
	path, posts := r.URL.Path, r.Method == http.MethodPost
	isUnder := func(route string) bool { return strings.HasPrefix(path, route) }
	switch {
	case path == "/v1/outbox" && r.ContentLength > ownBytes && !isUrgent(r):
		return routineRank
	// Only its body shows that a short report is a call for help.
	case path == "/v1/status" || posts && (isUrgent(r) || isUnder("/v1/outbox") || packet.IsCommand(r.URL.Query().Get("subject"))):
		return orderRank
	case isUrgent(r) || slices.ContainsFunc(rescueRoutes, isUnder):
		return rescueRank
	}
	return routineRank
}
