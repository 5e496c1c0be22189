package cotout

import "tidecast"

// leftAt is a branch notice, with the cursor that it answers. It speaks only for that cursor's term, since a branch may hold
// both honest posts' updates and a thief's.
type leftAt struct {
	*tidecast.BranchError
	cursor tidecast.Cursor
}

// voids reports whether an update must be taken back. What an honest post has recovered may be the thief's.
func (b *leftAt) voids(cursor tidecast.Cursor, recovered bool) bool {
	return b.Void && cursor.Term == b.cursor.Term && cursor.Seq > b.Resume.Seq && (!b.Honest || recovered)
}

func (b *leftAt) voidsWord(w *word) bool { return b.voids(w.cursor, w.place != w.cursor) }
