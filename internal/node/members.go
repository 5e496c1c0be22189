package node

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strconv"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/core"
)

// Member is somebody that a node knows of. Two copies of a site's key can give out one number or name, so only
// the key tells members apart.
type Member struct {
	Number uint32 `json:"number"`
	// Name and Key are empty where the node has only heard the number.
	Name    string            `json:"name,omitzero"`
	Key     ed25519.PublicKey `json:"key,omitzero"`
	Listed  bool              `json:"listed,omitzero"` // on the node's roster
	Revoked bool              `json:"revoked,omitzero"`
	// Appointed says that the node knows it to be a post or a spare in good standing.
	Appointed bool `json:"appointed,omitzero"`
	// Only the post and its spares have these as they are now. CallSign is empty where that is its Name.
	Teams    []string `json:"teams,omitzero"`
	CallSign string   `json:"call_sign,omitzero"`
	OffDuty  bool     `json:"off_duty,omitzero"`
	// Unsure says that such a node cannot read all of the changes just now, so its Teams and CallSign may be out of date, and it counts as on duty.
	Unsure bool `json:"unsure,omitzero"`
	// Observer says that the post does not wait for it. Other nodes have this as the post last told them.
	Observer bool `json:"observer,omitzero"`
}

func (n *Node) Members() (members []Member, err error) {
	err = n.look(func(now time.Duration) error {
		keys, added := n.core.Ledger().Keys(), map[string]bool{}
		numbers, appointees, changes := map[site.ID]bool{}, keys.Appointees(), n.changes(now)
		observers := n.core.Observers()
		add := func(listed bool, all ...site.Member) {
			for _, m := range all {
				if m.SignKey == nil && !numbers[m.ID] || m.SignKey != nil && !added[string(m.SignKey)] {
					appointed := slices.ContainsFunc(appointees, func(a site.Member) bool { return a.SignKey.Equal(m.SignKey) })
					crew := changes.Crew(m)
					if crew.CallSign == m.Name {
						crew.CallSign = ""
					}
					members = append(members, Member{
						uint32(m.ID), m.Name, m.SignKey, listed, keys.Shuns(&m), appointed, crew.TeamNames(), crew.CallSign, crew.OffDuty, changes.Unsure, slices.Contains(observers, m.ID),
					})
				}
				numbers[m.ID], added[string(m.SignKey)] = true, true
			}
		}
		add(true, n.roster...)
		add(false, n.identity.Member)
		add(false, keys.RevokedMembers()...)
		for _, l := range n.core.Status(now).Links {
			add(false, l.Peer)
		}
		add(false, appointees...)
		for _, c := range n.core.Watch().Contacts() {
			add(false, site.Member{ID: c.ID})
		}
		for _, id := range keys.Roster {
			add(false, site.Member{ID: id})
		}
		return nil
	})
	return members, err
}

// revokedNames is for Status.Revoked.
func (n *Node) revokedNames(revoked []site.Member) (names []string) {
	for _, m := range revoked {
		name := n.nameOfKey(m.ID, m.SignKey, nil)
		if slices.ContainsFunc(n.roster, func(other site.Member) bool { return other.Name == name && !n.core.Ledger().Keys().Shuns(&other) }) {
			name += " (not the one on the roster)"
		}
		names = append(names, name)
	}
	return names
}

func keysOf(members []site.Member) (keys []ed25519.PublicKey) {
	for _, m := range members {
		if m.SignKey != nil {
			keys = append(keys, m.SignKey)
		}
	}
	return keys
}

// nameOfKey never gives the name of another member with that number. Under the shared key, or none, the number is all there is.
func (n *Node) nameOfKey(id site.ID, key ed25519.PublicKey, links []core.LinkStatus) string {
	keys, known := n.core.Ledger().Keys(), []site.Member{n.identity.Member}
	for _, l := range links {
		known = append(known, l.Peer)
	}
	known = slices.Concat(known, keys.Members(id), keys.RevokedMembers())
	byNumber := key == nil || bytes.Equal(key, n.identity.SharedKey)
	for _, m := range known {
		if m.ID == id && m.Name != "" && (byNumber || m.SignKey.Equal(key)) {
			return m.Name
		}
	}
	return bareName(id)
}

// bareName is what a member is called where only its number is known.
func bareName(id site.ID) string {
	if id == site.PostID {
		return site.PostName
	}
	return "#" + strconv.FormatUint(uint64(id), 10)
}
