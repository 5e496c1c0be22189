package stick

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/stretch"
	"tidecast/internal/protocol/store"
)

const (
	manifestName    = "export"
	manifestVersion = 4
	// unheardName has a second copy of the manifest's Unheard, which an earlier release's export drops.
	unheardName = "unheard"
)

// manifest is what an export holds beside its packets. Version 1 had only the first four fields. Before version 4 there were no receipts or index beside it.
type manifest struct {
	Version int
	Proofs  [][]byte
	// Finished says that all the Packets were written and synced.
	Finished bool
	Packets  uint64

	Site [16]byte
	// SiteKey is the public key that Site is the name of, so that a reader with no folder can check the signatures.
	SiteKey ed25519.PublicKey `json:",omitempty"`
	// Branches is all that was ever put on the stick's shelf. Owed is what holders had claimed, and the post had yet to publish again.
	Branches, Owed stretch.Set
	// Short is the fewest packets that can be the whole record, after an export from a node that could not save what it had.
	Short uint64
	// Unread is the packets of branches that each node had and did not give, at its latest export.
	Unread map[site.ID]stretch.Set `json:",omitempty"`
	// Unheard names the members that the post had gone without at its latest export. The name is empty for one that has been exported since.
	Unheard map[site.ID]string `json:",omitempty"`
	// ListedIn is the term of that export. Unlisted says that a later promotion may have gone without others.
	ListedIn ledger.TermID `json:",omitzero"`
	Unlisted bool          `json:",omitempty"`
}

// noteWaits takes what a source knows to be missing from a history, which may be newer than its own.
func (m *manifest) noteWaits(source, history ledger.View) {
	if claimed, isPost := source.Claims(); isPost && source.Term() == history.Term() {
		m.Owed, m.Short, m.ListedIn = claimed, 0, source.Term()
		m.noteUnheard(source.Unheard())
	}
	m.Unlisted = history.UntoldPromotion().After(m.ListedIn)
}

// noteUnheard takes a post's list, and keeps those struck off that the stick has had since they were first on it.
func (m *manifest) noteUnheard(members []site.Member) {
	before := m.Unheard
	m.Unheard = map[site.ID]string{}
	for _, member := range members {
		if name, listed := before[member.ID]; listed && name == "" {
			m.Unheard[member.ID] = ""
		} else if member.ID == site.Nobody {
			m.Unheard[member.ID] = "many tablets"
		} else {
			m.Unheard[member.ID] = cmp.Or(member.Name, fmt.Sprint("#", member.ID))
		}
	}
}

// awaited names those of Unheard that are still to be exported.
func (m manifest) awaited() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Values(m.Unheard)), func(name string) bool { return name == "" })
}

// openManifest returns a manifest of version 0 where there is none.
func openManifest(folder vfs.FS, disk store.Runner) (value *store.Value, m manifest, err error) {
	value, data, err := store.OpenValue(folder, disk, manifestName)
	if err == nil && data != nil {
		err = json.Unmarshal(data, &m)
	}
	if m.Version > manifestVersion {
		err = fmt.Errorf("%w: upgrade tidecast", store.ErrNewerFormat)
	}
	if _, data, _ := store.OpenValue(folder, disk, unheardName); m.Unheard == nil && data != nil { // OpenExport reports its damage
		err = errors.Join(err, json.Unmarshal(data, &m.Unheard))
	}
	return value, m, err
}

// saveUnheard makes no file on a stick that has never needed one.
func (m manifest) saveUnheard(folder vfs.FS, disk *jobs) error {
	value, data, err := store.OpenValue(folder, disk, unheardName)
	if value == nil || err == nil && data == nil && len(m.Unheard) == 0 {
		return err
	}
	return saveJSON(value, disk, m.Unheard)
}

func (m manifest) save(value *store.Value, disk *jobs) error {
	m.Version = manifestVersion
	return saveJSON(value, disk, m)
}

func saveJSON(value *store.Value, disk *jobs, content any) error {
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return disk.await(func(done store.Done) { value.Set(data, done) })
}
