package link

// line is the messages that wait with one urgency. It is linked through the messages themselves, and so allocates nothing.
type line struct{ first, last *message }

// insert puts a message before another, or last if that is nil.
func (l *line) insert(m, before *message) {
	m.waits, m.behind, m.ahead = true, before, *l.aheadOf(before)
	*l.behind(m.ahead), *l.aheadOf(before) = m, m
}

func (l *line) remove(m *message) {
	*l.behind(m.ahead), *l.aheadOf(m.behind) = m.behind, m.ahead
	m.waits, m.ahead, m.behind = false, nil, nil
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
