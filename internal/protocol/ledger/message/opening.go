package message

import (
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// Opening starts a term: its history is Parent's up to packet First, which holds Before updates.
// It has a Ballot's tail and signature.
type Opening struct {
	Term, Parent  packet.Term
	Holder        site.ID
	First, Before uint64
	// Sure says that it was opened on the panel's answers, so no post of that panel has marked more, or ever will.
	// Any other opening is forced, unless it is a site's first.
	Sure bool
	// StandIn says that its holder took over by itself, and hands the role back.
	StandIn bool
	// Alone says that it was opened for a branch, with no proof that the last post has stopped, or no witnesses. All that it takes over is marked, and it never accepts anything.
	Alone bool
}

// plainOpening is what the first four releases signed.
type plainOpening struct {
	Term, Parent  packet.Term
	Holder        site.ID
	First, Before uint64
}

func (Opening) Kind() Kind      { return KindOpening }
func (plainOpening) Kind() Kind { return KindPlainOpening }

// DecodeOpening is Decode for an opening of any release.
func DecodeOpening(raw []byte) (opening Opening, tail []byte, ok bool) {
	if o, tail, ok := Decode[plainOpening](raw); ok {
		return Opening{Term: o.Term, Parent: o.Parent, Holder: o.Holder, First: o.First, Before: o.Before}, tail, true
	}
	return Decode[Opening](raw)
}
