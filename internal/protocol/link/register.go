package link

// register finds a link's messages by their keys. Nearly all have one of a few keys, such as the mark's, and come and go
// many times a second. Those keep their memory, and need no map.
type register struct {
	usual  [8]*message // by usualPlace
	others [MaxParties]map[uint64]*message
	counts [MaxParties]struct{ all, others int32 }
}

func (r *register) usualPlace(k messageKey) **message {
	const golden = 0x9e3779b97f4a7c15
	return &r.usual[(k.key*MaxParties+uint64(k.party))*golden>>61]
}

// find returns nil if no message has that key.
func (r *register) find(k messageKey) *message {
	if m := *r.usualPlace(k); m != nil && m.registered && m.messageKey == k {
		return m
	}
	if r.counts[k.party].others == 0 {
		return nil
	}
	return r.others[k.party][k.key]
}

// add returns a message for a new key. It may be an old one, whose rounds go on counting.
func (r *register) add(k messageKey) *message {
	place := r.usualPlace(k)
	if *place == nil {
		*place = new(message)
	}
	m := *place
	if m.registered {
		if m = new(message); r.others[k.party] == nil {
			r.others[k.party] = map[uint64]*message{}
		}
		r.others[k.party][k.key] = m
		r.counts[k.party].others++
	}
	m.messageKey, m.registered = k, true
	r.counts[k.party].all++
	return m
}

func (r *register) remove(m *message) {
	if m.registered = false; m != *r.usualPlace(m.messageKey) {
		delete(r.others[m.party], m.key)
		r.counts[m.party].others--
	}
	r.counts[m.party].all--
}
