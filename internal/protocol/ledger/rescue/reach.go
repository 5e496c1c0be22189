package rescue

import (
	"slices"

	"tidecast/internal/protocol/ledger/stretch"
)

// Reading is the block whose updates are being recovered, and how many packets its branch is known to have.
func (rs *Rescuer) Reading() (block stretch.Stretch, packets uint64) {
	packets = rs.block.To
	for _, run := range slices.Concat(rs.shelf.Claims.Claimed, rs.fetched) {
		if run.Branch == rs.block.Branch {
			packets = max(packets, run.To)
		}
	}
	return rs.block, packets
}
