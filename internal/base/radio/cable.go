package radio

// Bundler is a Radio that can send a link's frames more cheaply as one bundle. On a thin line that would mislead the link's meter.
type Bundler interface {
	// SetCable says whether the link to a peer is measured as far faster than any radio's.
	SetCable(peer Addr, cable bool)
}
