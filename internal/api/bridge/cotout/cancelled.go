package cotout

import (
	"fmt"
	"sync"

	"tidecast"
)

const keptOrders, keptLetters = 4096, 500

// recentOrders lets a cancellation quote its order, which a client keeps in its chat with no subject to know it by.
type recentOrders struct {
	mu     sync.Mutex
	orders []givenOrder
}

type givenOrder struct {
	subject, text string
	seq           uint64
}

func (r *recentOrders) note(u tidecast.Update, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.Subject != "" {
		r.orders = append(r.orders[max(len(r.orders)+1-keptOrders, 0):], givenOrder{u.Subject, fmt.Sprintf("%.*s", keptLetters, text), u.Cursor.Seq})
	}
}

func (r *recentOrders) cancellation(u tidecast.Update) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := givenOrder{text: fmt.Sprintf("%q no longer stands.", u.Subject)}
	for _, order := range r.orders {
		if order.subject == u.Subject && last.seq <= order.seq && order.seq < u.Cursor.Seq {
			last = order
		}
	}
	return "CANCELLED: " + last.text
}
