package node

// PendingCursor is a cursor that a node gives as soon as it is the post.
type PendingCursor struct {
	// Ready is closed once Cursor may be read.
	Ready  chan struct{}
	Cursor Cursor
}

func (n *Node) AskCursor() (pending *PendingCursor, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.core == nil {
		return nil, ErrClosed
	}
	if n.askedCursor == nil {
		n.askedCursor = &PendingCursor{Ready: make(chan struct{})}
	}
	pending = n.askedCursor
	n.giveCursor()
	return pending, nil
}

func (n *Node) giveCursor() {
	if log := n.core.Ledger(); n.askedCursor != nil && log.Leads() {
		n.askedCursor.Cursor = Cursor(log.PostCursor())
		close(n.askedCursor.Ready)
		n.askedCursor = nil
	}
}
