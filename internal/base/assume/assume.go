// Package assume states what is assumed of a site, in packets a second. These are first guesses and
// scales, to be used until something has been measured. No right answer may depend on them.
package assume

const (
	// SlowestLink is a radio link's rate at the edge of its reach.
	SlowestLink = 40.0
	// FastestLink is a radio link's rate at close range.
	FastestLink = 400.0
	// Channel is what a crowd's Wi-Fi carries at its basic rate of 6 Mbit/s.
	Channel = 520.0
	// Stream is the load that a site is built to carry.
	Stream = 300.0
)
