package sim

import (
	"tidecast/internal/lab/standin"
	"tidecast/internal/protocol/seal"
)

// primitives is nil where the nodes use their own cryptography.
func (s *Sim) primitives() seal.Primitives {
	if s.options.StandIn {
		return standin.Primitives{}
	}
	return nil
}
