package link

import "time"

// line is the messages that wait with one urgency. It is linked through the messages themselves, and so allocates nothing.
type line struct {
	first, last *message
	// These are the first's. Every step asks for them, and the message is seldom in the cache.
	size  int
	since time.Duration
}

func (l *line) noteFirst() {
	if l.first != nil {
		l.size, l.since = l.first.size(), l.first.since
	}
}

// insert puts a message before another, or last if that is nil.
func (l *line) insert(m, before *message) {
	m.waits, m.behind, m.ahead = true, before, *l.aheadOf(before)
	*l.behind(m.ahead), *l.aheadOf(before) = m, m
	l.noteFirst()
}

func (l *line) remove(m *message) {
	*l.behind(m.ahead), *l.aheadOf(m.behind) = m.behind, m.ahead
	m.waits, m.ahead, m.behind = false, nil, nil
	l.noteFirst()
}

func (l *line) behind(m *message) **message {
	if m == nil {
		return &l.first
	}
	return &m.behind
}

func (l *line) aheadOf(m *message) **message {
	if m == nil {
		return &l.last
	}
	return &m.ahead
}
