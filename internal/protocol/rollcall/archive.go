package rollcall

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
)

// Archive has the latest version of each sheet from any number of disks. The zero value is ready.
type Archive struct {
	// Judge, if set, keeps a version that fails its signature from putting out one that passes. Only an Inquiry checks the rest.
	Judge   *Config
	byOrder map[ledger.Name][]sheet
}

// Add takes what Sheets gave, and passes over anything else.
func (a *Archive) Add(sheets ...[]byte) {
	if a.byOrder == nil {
		a.byOrder = map[ledger.Name][]sheet{}
	}
	for _, raw := range sheets {
		one, sound := readSheet(raw)
		held := a.byOrder[one.Order]
		switch at := slices.IndexFunc(held, func(s sheet) bool { return s.isVersionOf(&one) }); {
		case !sound:
		case at < 0:
			a.byOrder[one.Order] = append(held, one)
		case a.prefers(&one, &held[at]):
			held[at] = one
		}
	}
}

func (a *Archive) prefers(one, version *sheet) bool {
	if a.Judge != nil && !bytes.Equal(one.raw, version.raw) {
		_, isSigned := a.Judge.openSheet(one.raw)
		if _, wasSigned := a.Judge.openSheet(version.raw); isSigned != wasSigned {
			return isSigned
		}
	}
	return one.outdates(version)
}

// AddShelf takes all that it can read of a node's sheets. The node may be running.
func (a *Archive) AddShelf(logFolder vfs.FS) error {
	s := shelf{Config: &Config{FS: logFolder}}
	err := s.open()
	for _, held := range s.sheets {
		a.Add(held.raw)
	}
	if err == nil && len(s.unread) > 0 {
		return errors.New("the disk fails to read some")
	}
	return err
}

// Sheets has them as they were signed.
func (a *Archive) Sheets() (all [][]byte) {
	for _, sheets := range a.byOrder {
		for _, s := range sheets {
			all = append(all, s.raw)
		}
	}
	slices.SortFunc(all, bytes.Compare)
	return all
}

// Receipt is what an archive shows of one member and one order. The member may have got further, unknown to any of the archive's disks.
type Receipt struct {
	// Member has no Name unless the archive is sure whose number that is.
	Member site.Member
	State  State
	// NoLaterThan is when a post saved the acknowledgement, by its clock, or zero.
	NoLaterThan          time.Time
	Revoked, Unaddressed bool
}

// Inquiry reads an archive.
type Inquiry struct {
	*Config
	archive *Archive
	// known has every number, and keyed those of its members whose link keys are known. Both are in the order of their numbers.
	known, keyed []site.Member
}

// Inquire uses the config's Identity, Verify and Stream. members may be from several rosters, and have the revoked.
func (a *Archive) Inquire(config Config, members []site.Member) *Inquiry {
	q, byNumber := &Inquiry{Config: &config, archive: a}, map[site.ID][]site.Member{}
	for _, m := range slices.Concat(members, q.authors()) {
		byNumber[m.ID] = append(byNumber[m.ID], m)
	}
	for _, id := range slices.Sorted(maps.Keys(byNumber)) {
		m := soleHolder(byNumber[id])
		if q.known = append(q.known, m); m.LinkKey != [32]byte{} {
			q.keyed = append(q.keyed, m)
		}
	}
	return q
}

// authors are those whose words have named them.
func (q *Inquiry) authors() (members []site.Member) {
	checked := map[string]bool{}
	for _, sheets := range q.archive.byOrder {
		for _, s := range sheets {
			if s.Kind == ownWord && !checked[string(s.certificate)] {
				checked[string(s.certificate)] = true
				if m, err := q.Identity.CheckCertificate(s.certificate, q.Verify); err == nil {
					members = append(members, m)
				}
			}
		}
	}
	return members
}

// soleHolder is only a number where two copies of the site's key have given that out twice.
func soleHolder(holders []site.Member) (sole site.Member) {
	for _, m := range holders {
		if m.SignKey != nil && sole.SignKey != nil && !m.SignKey.Equal(sole.SignKey) {
			return site.Member{ID: m.ID}
		} else if sole.ID = m.ID; m.SignKey != nil && sole.LinkKey == [32]byte{} {
			sole = m
		}
	}
	return sole
}

// Receipts has every member that an order is for, but the post that published it, and any other that has acknowledged it.
func (q *Inquiry) Receipts(order *ledger.Update) (all []Receipt) {
	states, times := q.gather(order)
	members := slices.Clone(q.known)
	for id := range states {
		members = including(members, site.Member{ID: id})
	}
	isFor, publisher := order.Label.For.Tester(), q.Stream.HonestKey(order.FirstPlace().Term)
	for _, m := range members {
		r := Receipt{m, states[m.ID], times[m.ID], q.Stream.Shuns(&m), !isFor(uint32(m.ID))}
		if r.State == Acknowledged || !r.Unaddressed && (publisher == nil || !publisher.Equal(m.SignKey)) {
			all = append(all, r)
		}
	}
	return all
}

// gather believes the sheets that a post would. Of several posts' times it takes the earliest.
func (q *Inquiry) gather(order *ledger.Update) (states map[site.ID]State, times map[site.ID]time.Time) {
	type listing struct {
		term   ledger.TermID
		member site.ID
	}
	states, times = map[site.ID]State{}, map[site.ID]time.Time{}
	var believed []sheet
	listed := map[listing]bool{}
	for _, name := range namesOf(order) {
		for _, s := range q.archive.byOrder[name] {
			if _, sound := q.openSheet(s.raw); sound && (s.Kind == whenAcknowledged || !s.meansOthersThan(q.keyed)) {
				believed = append(believed, s)
			}
		}
	}
	for _, s := range believed {
		for id := range s.ids {
			if states[id] = max(states[id], s.state()); s.Kind == whoAcknowledged {
				listed[listing{s.Term, id}] = true
			}
		}
	}
	for _, s := range believed {
		for id, seconds := range s.timings {
			if at := time.Unix(seconds, 0); listed[listing{s.Term, id}] && !at.After(cmp.Or(times[id], at)) {
				times[id] = at
			}
		}
	}
	return states, times
}
