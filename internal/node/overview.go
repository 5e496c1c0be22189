package node

import (
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/overview"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/publish"
)

// Overview is the site as its post sees it: rates, what limits them, and each tablet's last report.
type Overview = overview.Overview

func (n *Node) Overview() (*Overview, error) {
	var sources *overview.Sources
	var history []overview.Second
	var warnings []string
	var backlog publish.Backlog
	err := n.look(func(now time.Duration) error {
		log := n.core.Ledger().Status(now)
		if log.Role != ledger.RolePost {
			return nil
		}
		sources, history = overview.Gather(now, n.core, n.identity.ID, n.roster), n.tally.History(now)
		sources.Changes = n.changes(now)
		backlog, sources.Files = n.intake.Backlog(now), n.spreadingFiles(now)
		if warnings = n.ownWarnings(); sources.Polled != nil { // a recovering post gets no reports, not even its own
			warnings = n.warnings(sources.Stream.Links)
		}
		return nil
	})
	if sources == nil {
		return nil, err
	}
	drawn := sources.Draw()
	drawn.SetHistory(history)
	drawn.Warnings = append(warnings, drawn.Warnings...)
	drawn.Waiting, drawn.Waited, drawn.MoreWaiting = backlog.Updates, backlog.Oldest.Round(time.Second/10).Seconds(), backlog.More
	return &drawn, nil
}

// room looks at the disk that holds the node's log, which may be a card of its own.
func (n *Node) room() (free int64, known bool) {
	free, size := n.folder.Space()
	if size == 0 { // a full disk may have kept the log's folder from being made
		free, size = vfs.Space(n.dir)
	}
	return free, size > 0
}
