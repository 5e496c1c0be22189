package radio

import "time"

// Speaker is a Radio that can send one frame to a whole group: those who share a medium, such as one Wi-Fi.
// Nothing says that such frames arrive, or what they cost. A node must find that out.
type Speaker interface {
	// GroupOf numbers the group that this radio shares with a peer, linked or not, or is 0 if it knows of none.
	// A group keeps its number, which means nothing to any other radio. It is cheap enough to ask for each frame.
	GroupOf(peer Addr) int
	// Speak queues one frame of up to MaxFrame bytes for the group of a linked peer. Each member may miss it,
	// the peer too. With no such link or group it is dropped.
	Speak(peer Addr, frame []byte)
}

// Overhearer is a Listener that takes group frames. Any other is given none.
type Overhearer interface {
	// Overhear hands over one group frame from another radio, linked or not.
	Overhear(now time.Duration, from Addr, frame []byte)
}

// SpeakerOf is the radio's group frames. One that has none shares no group with anybody.
func SpeakerOf(r Radio) Speaker {
	if speaker, speaks := r.(Speaker); speaks {
		return speaker
	}
	return mute{}
}

type mute struct{}

func (mute) GroupOf(Addr) int   { return 0 }
func (mute) Speak(Addr, []byte) {}
