package ledger

import (
	"time"

	"tidecast/internal/protocol/store"
)

const factsCopyName = "facts-copy"

// factsCopy is a second file of the facts, from the first revocation on. Any other fact can wait for a neighbour to bring
// it again, but that neighbour may be the very member that was revoked.
type factsCopy struct {
	value *store.Value
	// saved counts the facts that it has.
	saved  int
	saving bool
}

func (l *replica) openFactsCopy() (err error) {
	c := &l.facts.copy
	var saved savedFacts
	c.value, err = l.openValue(factsCopyName, &saved, &saved.Version)
	for _, raw := range saved.Facts {
		l.addFact(raw)
	}
	c.saved = len(saved.Facts)
	return err
}

// saveFactsCopy holds nothing up. A stick needs no copy, since it links with nobody.
func (l *replica) saveFactsCopy() {
	c, count := &l.facts.copy, len(l.facts.all)
	if c.saved == count || c.saving || l.closed || l.outbox == nil || !l.keys.AnyRevoked() {
		return
	}
	c.saving = true
	c.value.Set(encodeValue(savedFacts{stateVersion, l.facts.all}), func(now time.Duration, err error) {
		if c.saving = false; err != nil {
			l.choresBy(now + diskRetry)
			return
		}
		c.saved = count
		l.saveFactsCopy()
	})
}
