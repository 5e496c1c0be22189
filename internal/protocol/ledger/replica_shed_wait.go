package ledger

// whyDisksAreFull is the part of a reason that names the members for which full tablets keep old updates, or is empty.
func (l *Ledger) whyDisksAreFull() string {
	const waiting = ": tablets' disks are full of old updates that wait for a second copy on a larger disk, and "
	if missed := l.history.plan.Missed(l.keepingSpares()); len(missed) > 0 {
		return waiting + "there is no word from " + l.named(missed) + "; bring that back, or revoke it if it is gone for good"
	}
	if lagging := l.history.plan.Lagging(); len(lagging) > 0 {
		return waiting + l.named(lagging) + " has the room but has not taken them; mend its disk or its link, or revoke it"
	}
	return ""
}
