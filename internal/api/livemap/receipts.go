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

	"tidecast/internal/host/sleep"
)

const (
	acknowledgeGap = time.Second
	// mostRefusals gives a node that has lost an order ten minutes to get it again.
	mostRefusals = 600
	// calledOrders is how many of its latest orders a post asks about by itself.
	calledOrders = 16
)

// receipt is how far an acknowledgement has got, once the node has answered.
type receipt string

const onNode, atPost, notTaken receipt = "saved", "confirmed", "refused"

// acknowledge tells the node of each order that the user dismisses, and asks until the post has heard of it.
func (f follower) acknowledge(ctx context.Context, dismissed <-chan struct{}) {
	refusals := map[string]int{}
	for ctx.Err() == nil {
		var again <-chan time.Time
		for key, cursor := range f.atlas.owed() {
			again = time.After(acknowledgeGap)
			var answer struct{ Confirmed bool }
			err := f.node.briefly(ctx, http.MethodPost, "/v1/orders/"+cursor+"/ack", &answer)
			switch failed, answered := errors.AsType[*failure](err); {
			case err == nil && answer.Confirmed:
				f.atlas.settle(key, atPost)
			case err == nil:
				f.atlas.settle(key, onNode)
			case answered && failed.code < http.StatusInternalServerError:
				if refusals[key]++; refusals[key] >= mostRefusals {
					log.Printf("update %d is dismissed, and could not be acknowledged: %v", seqOf(cursor), err)
					delete(refusals, key)
					f.atlas.settle(key, notTaken)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-dismissed:
		case <-again:
		}
	}
}

// followBook takes down the alerts that the crew has acknowledged in another program, such as ATAK.
func (f follower) followBook(ctx context.Context, dismissed chan<- struct{}) {
	for sleep.For(ctx, statusGap) {
		var cursors []string
		if len(f.atlas.ringing()) > 0 && f.node.decode(ctx, "/v1/acknowledgements", &cursors) == nil && f.atlas.dismissAcknowledged(cursors) {
			sleep.Wake(dismissed)
		}
	}
}

// dismissAcknowledged leaves up a warning about a branch, and an order that is back after one: the crew has seen neither.
func (a *atlas) dismissAcknowledged(cursors []string) (some bool) {
	places := map[place]bool{}
	for _, cursor := range cursors {
		places[placeOf(cursor)] = true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, shown := range a.board.panel() {
		if places[shown.Place] && shown.Astray == "" && shown.Receipt == "" && shown.Owed == "" {
			shown.Receipt, some = onNode, true
			a.changeAlert(shown.dismissed())
		}
	}
	return some
}

func (a alert) isOrder() bool { return a.Sender == "" && a.Seq > 0 }

// owed has, by key, the cursors at which those alerts were first accepted.
func (a *atlas) owed() map[string]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	cursors := map[string]string{}
	for _, order := range a.board.newest(calledOrders, alert.isOrder) {
		if order.Receipt == onNode {
			cursors[order.Key] = order.Place.cursor(a.board.cursor)
		}
	}
	for key, alert := range a.board.alerts {
		if alert.Owed != "" {
			cursors[key] = alert.Owed
		}
	}
	return cursors
}

func (a *atlas) settle(key string, reached receipt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if alert, known := a.board.alerts[key]; known && (alert.Owed != "" || alert.Receipt != reached) {
		alert.Owed, alert.Receipt = "", reached
		a.changeAlert(alert)
	}
}

// receipts counts the acknowledgements of the orders that the post asks about.
func (b *board) receipts() map[receipt]int {
	counts := map[receipt]int{}
	for _, order := range b.newest(calledOrders, alert.isOrder) {
		if order.Owed != "" {
			counts[onNode]++
		} else if order.Receipt != "" {
			counts[order.Receipt]++
		}
	}
	return counts
}

// cursor undoes placeOf, with the site from another cursor.
func (p place) cursor(other string) string {
	_, history, _ := strings.Cut(other, "@")
	if site, _, _ := strings.Cut(history, "."); p[0] > 0 {
		return fmt.Sprintf("%d@%s.%d.%x", p[2], site, p[0], p[1])
	}
	return strconv.FormatUint(p[2], 10)
}
