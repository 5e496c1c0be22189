//go:build !linux || portable

package udp

// choosesCards is whether a socket can send by a card of its choice.
const choosesCards = false

func listCards() ([]card, error) { return runningCards() }
