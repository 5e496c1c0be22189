package stick

import (
	"context"
	"errors"
	"fmt"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
)

// ErrPartial means that an import kept all that it could verify, but that this was not everything.
var ErrPartial = errors.New("the node will fetch the rest from the mesh")

// Imported is what an import did.
type Imported struct {
	// Added counts the packets that were new to the node, and Shed the old ones that it has no room for.
	Added, Shed uint64
	// Delivered is the last update that the node can now give its readers.
	Delivered uint64
	// Stranded counts the packets of stranded branches that the node now keeps, for the post to publish again.
	Stranded uint64
}

// Import adds an export to the log of a node that is not running. quota is as for the node itself.
func Import(ctx context.Context, nodeFolder, from string, quota int64, progress Progress) (result Imported, err error) {
	identity, err := enrol.Load(nodeFolder)
	if err != nil {
		return result, err
	}
	source, err := OpenExport(ledger.Config{Identity: identity}, vfs.ReadFolder(from))
	if err != nil {
		return result, fmt.Errorf("cannot import %s: %w", from, err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	folder, err := vfs.OpenFolder(logFolder(nodeFolder))
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	result, err = source.ImportTo(ctx, ledger.Config{Identity: identity, FS: folder, Quota: quota}, progress)
	if err != nil && !errors.Is(err, ErrPartial) {
		err = fmt.Errorf("importing into %s: %w", nodeFolder, err)
	}
	return result, err
}

// ImportTo adds an export to the log of a node that is not running.
func (s *Source) ImportTo(ctx context.Context, target ledger.Config, progress Progress) (result Imported, err error) {
	var node receiver
	if node.Ledger, err = openLedger(target, &node.disk); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, node.Close(0)) }()
	if target.Identity.IsPost() {
		node.CloseRevocations(0, target.Identity.Post.Appointment)
	}
	if err = node.adopt(s.proofs()); err == nil {
		err = node.copy(ctx, s.view, s.proofs(), progress)
	}
	if err != nil {
		return result, err
	}
	view := node.View()
	survey := view.Survey()
	faults := []error{s.damage()}
	switch {
	case node.refused > 0:
		faults = append(faults, fmt.Errorf("%d of the export's %d packets are altered, or signed with a damaged one", node.refused, s.view.Survey().Held))
	case view.Accepted == 0 && s.view.End > 0:
		faults = append(faults, errors.New("the export has no mark that this site's post signed"))
	case s.view.Survey().Lacking > 0 && survey.Lacking > survey.Shed:
		faults = append(faults, fmt.Errorf("the export lacks %d accepted packets", s.view.Survey().Lacking))
	}
	if err = errors.Join(faults...); err != nil {
		err = fmt.Errorf("%w; %w", err, ErrPartial)
	}
	return Imported{Added: node.added, Shed: survey.Shed, Delivered: node.Delivered(), Stranded: survey.Branched}, err
}
