package record

// Fullness watches a disk of limited size from outside, so that the checker knows when a post may rightly stop.
type Fullness struct{ full bool }

// Look returns Unwritable when the files have come to leave under a fiftieth of the disk, which may be too little
// for the next write, and Writable when they leave twice that again.
func (f *Fullness) Look(used, capacity int64) (kind FaultKind, changed bool) {
	switch free := capacity - used; {
	case capacity > 0 && !f.full && free < capacity/50:
		f.full = true
		return Unwritable, true
	case f.full && free >= capacity/25:
		f.full = false
		return Writable, true
	}
	return "", false
}
