package site

// Naming is an update under RosterPrefix. A removal has no Value.
type Naming struct {
	Subject, Value string
	Seq            uint64
}

// Namings has the latest of each subject.
type Namings map[string]Naming

// Changes are the caller's to keep.
func (n Namings) Changes() (c Changes) {
	for _, naming := range n {
		if naming.Value != "" {
			c.Set(naming.Subject, naming.Value)
		}
	}
	return c
}

// CallSignBefore is what a member was called just before update seq. It is empty if that was its enrolled name, or is not known.
func (n Namings) CallSignBefore(seq uint64, name string) string {
	var then Changes
	for _, naming := range n {
		if naming.Seq < seq && naming.Value != "" && isOfACallSign(naming.Subject) {
			then.Set(naming.Subject, naming.Value)
		}
	}
	if sign := then.CallSign(name); sign != name && n[RosterSubject(name, CallSignField)].Seq < seq {
		return sign
	}
	return ""
}
