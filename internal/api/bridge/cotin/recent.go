package cotin

// recent is a map that keeps at least the latest lookedAtUnplaced entries.
type recent[K comparable, V any] struct{ newer, older map[K]V }

func (r *recent[K, V]) get(key K) (value V, found bool) {
	if value, found = r.newer[key]; !found {
		value, found = r.older[key]
	}
	return value, found
}

func (r *recent[K, V]) put(key K, value V) {
	if r.newer == nil || len(r.newer) == lookedAtUnplaced {
		r.older, r.newer = r.newer, map[K]V{}
	}
	r.newer[key] = value
}
