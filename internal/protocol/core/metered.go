package core

import "tidecast/internal/base/control"

// Goodput implements control.Metered.
func (o outbox) Goodput(port control.Port) float64 {
	if p := o.node.ports[port]; p != nil {
		return p.sent.Goodput()
	}
	return 0
}
