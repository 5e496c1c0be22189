package ledger

// whyDisksAreFull is the part of a reason that names the members for which full tablets keep old updates, or is empty.
func (l *Ledger) whyDisksAreFull() string {
	missed := l.history.plan.Missed(l.keepingSpares())
	if len(missed) == 0 {
		return ""
	}
	return ": tablets' disks are full of old updates that wait for a second copy on a larger disk, and there is no word from " +
		l.named(missed) + "; bring that back, or revoke it if it is gone for good"
}
