package standing

// Forgotten bounds the marks of the removals that a screen has had no room for. The stream still has those.
type Forgotten struct {
	// Seq and Arrived are each the highest of any.
	Seq     uint64 `json:"seq"`
	Arrived int64  `json:"arrived,omitzero"`
	// Stranded says that one was first accepted on a branch.
	Stranded bool `json:"stranded,omitzero"`
}

func (f *Forgotten) Add(m Mark) {
	f.Seq, f.Arrived, f.Stranded = max(f.Seq, m.Seq), max(f.Arrived, m.Timing.Arrived), f.Stranded || m.Timing.Stranded
}

// MayOutrank reports that one of them may be later than an update, and so must be looked for.
func (f *Forgotten) MayOutrank(m Mark) bool {
	goesByTime := m.Timing.Arrived != 0 && (m.Timing.Held || m.Timing.Stranded || f.Stranded)
	return m.Seq < f.Seq || m.Recovered && f.Seq > 0 || goesByTime && m.Timing.Arrived < f.Arrived
}
