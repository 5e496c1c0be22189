package cotin

import (
	"context"
	"slices"
	"sync"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
)

// stateKeeper takes out of the state each alert that the screens no longer show, whichever bridge heard it or its end.
// The end itself cannot, where it has another subject.
type stateKeeper struct {
	stamper *stamper

	mu sync.Mutex
	// words has the state's alerts and ends, by uid and subject. uids has the uid of each of those subjects.
	words map[string]map[string]picture.Reading
	uids  map[string]string
	// held has all the subjects that have a value.
	held map[string]bool
	// due has the uids that may have an alert to remove. isExact says that the state has been so since the watch began.
	due     map[string]bool
	isExact bool
}

// follow runs until ctx ends.
func (k *stateKeeper) follow(ctx context.Context, node *client.Client) {
	for running := true; running; running = sleep.For(ctx, bridge.RetryGap) {
		k.take(tidecast.Event{Kind: tidecast.Reset})
		_ = node.Watch(ctx, "cot/", func(e tidecast.Event) error { k.take(e); return nil }) // the outbox tells of any trouble
	}
}

func (k *stateKeeper) take(e tidecast.Event) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch e.Kind {
	case tidecast.Reset:
		k.isExact, k.held = false, map[string]bool{}
		k.words, k.uids, k.due = map[string]map[string]picture.Reading{}, map[string]string{}, map[string]bool{}
	case tidecast.Exact:
		k.isExact = true
		k.stamper.learn(&k.stamper.hasState)
	case tidecast.Value:
		k.stamper.hear(e.Stamp)
		if delete(k.held, e.Subject); !e.Removes {
			k.held[e.Subject] = true
		}
		k.takeValue(picture.ReadEvent(e))
	}
}

func (k *stateKeeper) takeValue(r picture.Reading) {
	if uid, had := k.uids[r.Subject]; had {
		delete(k.uids, r.Subject)
		if delete(k.words[uid], r.Subject); len(k.words[uid]) == 0 {
			delete(k.words, uid)
		}
	}
	if len(r.Words) == 0 || r.Words[0].Kind < picture.Breach || r.Words[0].Kind > picture.Deletion {
		return
	}
	uid := r.Words[0].UID
	if k.words[uid] == nil {
		k.words[uid] = map[string]picture.Reading{}
	}
	k.words[uid][r.Subject], k.uids[r.Subject], k.due[uid] = r, uid, true
}

func (k *stateKeeper) mayHold(subject string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.isExact || k.held[subject]
}

func (k *stateKeeper) alertsOf(uid string) (alerts []cot.Event) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, r := range k.words[uid] {
		if e := r.Words[0].Event; e != nil && raises(*e) {
			alerts = append(alerts, *e)
		}
	}
	return alerts
}

// removals has a label for each alert that has ended. That has the stamp of its end, so it cannot remove a newer alert, and any bridge may repeat it.
func (k *stateKeeper) removals() (labels []tidecast.Label) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.isExact {
		return nil
	}
	for uid := range k.due {
		p := picture.New()
		for _, r := range k.words[uid] {
			p.Early(r)
		}
		unit := p.Look(picture.KeyOfUID(uid))
		for _, alert := range unit.Words {
			// A removal cannot be taken back, so it does not go by the times of arrival that order events with no stamps.
			if end := unit.EndOf(&alert); end != nil && alert.BeforeInState(end) {
				stamp := slices.MaxFunc([]tidecast.Stamp{alert.Stamp, end.Stamp, tidecast.Stamp{}.Next()}, tidecast.Stamp.Compare)
				labels = append(labels, tidecast.Label{Subject: alert.Subject, Removes: true, AsOf: alert.Time, Stamp: stamp})
			}
		}
	}
	clear(k.due)
	return labels
}

// keepRemoving runs until ctx ends. It never waits for a post, since a removal is to follow closely on the state that it was made from.
func (k *stateKeeper) keepRemoving(ctx context.Context, nodes client.Nodes) {
	for sleep.For(ctx, bridge.SaveGap) {
		labels := k.removals()
		if len(labels) == 0 {
			continue
		}
		bodies := make(chan []byte, len(labels))
		for range labels {
			bodies <- nil
		}
		close(bodies)
		next := func([]byte) (label tidecast.Label, _ error) { label, labels = labels[0], labels[1:]; return label, nil }
		if nodes.Publish(ctx, tidecast.Stream{Bodies: bodies, Label: next, Patience: -1}, func(string) {}) != nil && sleep.For(ctx, bridge.SurveyGap) {
			k.lookAgain()
		}
	}
}

func (k *stateKeeper) lookAgain() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for uid := range k.words {
		k.due[uid] = true
	}
}
