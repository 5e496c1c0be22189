package node

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
	"tidecast/internal/host/sleep"
)

// rosterGap is how often a post or spare looks for a new roster in its folder. A takeover takes longer.
const rosterGap = time.Second

// followRoster takes each newer roster that is copied into the folder. One that is only half there is tried again as it grows.
func (n *Node) followRoster() {
	var seen os.FileInfo
	for sleep.For(n.life, rosterGap) {
		file, err := os.Stat(filepath.Join(n.dir, enrol.RosterFile))
		if err != nil || seen != nil && file.Size() == seen.Size() && file.ModTime().Equal(seen.ModTime()) {
			continue
		}
		stamp := enrol.RosterCopy(n.dir)
		saved, err := enrol.Load(n.dir)
		n.turn(func(now time.Duration) {
			if n.rosterErr = err; err == nil && n.adoptRoster(now, saved) {
				seen = file
				n.core.Ledger().SetRosterCopy(now, stamp)
			}
		})
	}
}

// adoptRoster passes over one that adds nobody. It reports false for one that is at odds with the node's own, as it is until word of a revocation comes.
func (n *Node) adoptRoster(now time.Duration, saved *site.Identity) bool {
	isNew := func(m site.Member) bool { return m.ID > n.roster[len(n.roster)-1].ID }
	if saved.Site != n.identity.Site || n.checkNewer(saved.Roster) != nil {
		return false
	}
	if len(n.roster) == 0 || slices.ContainsFunc(saved.Roster, isNew) {
		n.roster = saved.Roster
		n.core.Ledger().SetRoster(now, saved.Roster, saved.Census)
	}
	return true
}

func (n *Node) SetRoster(signed []byte) error {
	if !n.identity.IsPost() {
		return fmt.Errorf("%s is a tablet, and only the post keeps the roster", n.Name())
	}
	signed, census := n.identity.CutCensus(signed, ed25519.Verify)
	roster, err := n.identity.CheckRoster(signed, ed25519.Verify)
	if err == nil {
		err = n.look(func(time.Duration) error { return n.checkNewer(roster) })
	}
	if err == nil {
		err = enrol.SaveRoster(n.dir, signed, census)
	}
	if err != nil {
		return err
	}
	return n.try(func(now time.Duration) error {
		n.roster = roster
		n.core.Ledger().SetRoster(now, roster, site.CensusOf(signed, census))
		return nil
	})
}

// checkNewer refuses a roster from an old copy of the site's key. Members are numbered as they are
// enrolled, so such a roster ends early, or has given a number to another tablet.
func (n *Node) checkNewer(roster []site.Member) error {
	for _, m := range n.roster {
		i, listed := slices.BinarySearchFunc(roster, m.ID, func(m site.Member, id site.ID) int { return cmp.Compare(m.ID, id) })
		if listed && !roster[i].SignKey.Equal(m.SignKey) || i == len(roster) && !n.core.Ledger().Keys().Revoked(m.ID) {
			return fmt.Errorf("the roster lacks %s, whom the post does not know to be revoked: it may be from an old copy of %s", m.Name, enrol.AuthorityFile)
		}
	}
	return nil
}
