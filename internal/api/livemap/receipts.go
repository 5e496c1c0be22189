package livemap

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	acknowledgeGap = 2 * time.Second
	// mostRefusals gives a node that has lost an order ten minutes to get it again.
	mostRefusals = 300
)

// acknowledge tells the node of each order that the user dismisses, until ctx ends.
func (f follower) acknowledge(ctx context.Context, dismissed <-chan struct{}) {
	refusals := map[string]int{}
	for ctx.Err() == nil {
		var again <-chan time.Time
		for key, cursor := range f.atlas.owed() {
			err := f.node.acknowledge(ctx, cursor)
			if _, refused := errors.AsType[*refusal](err); refused {
				refusals[key]++
			}
			if err != nil && refusals[key] < mostRefusals {
				again = time.After(acknowledgeGap)
				continue
			} else if err != nil {
				log.Printf("update %d is dismissed, and could not be acknowledged: %v", seqOf(cursor), err)
			}
			delete(refusals, key)
			f.atlas.settle(key)
		}
		select {
		case <-ctx.Done():
		case <-dismissed:
		case <-again:
		}
	}
}

func (n node) acknowledge(ctx context.Context, cursor string) error {
	ctx, cancel := context.WithTimeout(ctx, frozenAfter)
	defer cancel()
	body, err := n.call(ctx, http.MethodPost, "/v1/orders/"+cursor+"/ack")
	if err != nil {
		return err
	}
	return body.Close()
}

// owed has, by key, the cursors at which those alerts were first accepted.
func (a *atlas) owed() map[string]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	cursors := map[string]string{}
	for key, alert := range a.board.alerts {
		if alert.Owed != "" {
			cursors[key] = alert.Owed
		}
	}
	return cursors
}

func (a *atlas) settle(key string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if alert, known := a.board.alerts[key]; known {
		alert.Owed = ""
		a.board.put(alert)
	}
}

// cursor undoes placeOf, with the site from another cursor.
func (p place) cursor(other string) string {
	_, history, _ := strings.Cut(other, "@")
	if site, _, _ := strings.Cut(history, "."); p[0] > 0 {
		return fmt.Sprintf("%d@%s.%d.%x", p[2], site, p[0], p[1])
	}
	return strconv.FormatUint(p[2], 10)
}
