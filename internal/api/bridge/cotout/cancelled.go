package cotout

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"tidecast"
	"tidecast/internal/api/standing"
)

const keptOrders, keptLetters = 4096, 500

// recentOrders lets a cancellation quote its order, which a client keeps in its chat with no subject to know it by.
type recentOrders struct {
	mu     sync.Mutex
	orders []givenOrder
}

type givenOrder struct {
	standing.Order
	subject string
}

func (r *recentOrders) note(m standing.Mark, t standing.Tenure, removes bool, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.Subject != "" && !slices.ContainsFunc(r.orders, func(o givenOrder) bool { return o.Seq == m.Seq }) {
		order := standing.Order{Mark: m, Text: fmt.Sprintf("%.*s", keptLetters, text), Shared: t.Shared, Removes: removes}
		r.orders = append(r.orders[max(len(r.orders)+1-keptOrders, 0):], givenOrder{order, t.Subject})
	}
}

func (r *recentOrders) cancellation(u tidecast.Update) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var orders []standing.Order
	for _, order := range r.orders {
		if order.subject == u.Subject {
			orders = append(orders, order.Order)
		}
	}
	return "CANCELLED: " + cmp.Or(standing.Cancelled(standing.MarkOf(u), orders), fmt.Sprintf("%q no longer stands.", u.Subject))
}
