package control

// Metered is an Outbox that has measured its links.
type Metered interface {
	// Goodput is the frames a second that get through to a neighbour.
	Goodput(port Port) float64
}
