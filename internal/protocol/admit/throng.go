package admit

// journal/bugs/large-crowd-without-group-frames-is-late.md has the measurements behind these.
const (
	// A throng is so many peers on the post's own network. Smaller crowds do better by the trickle's usual rules.
	throngSize = 128
	// Readers are to lack throngLag seconds of the stream, and queues to stay under throngQueue.
	throngLag, throngQueue = 0.35, 1.6
	// The rate that goes in is within these shares of the flow, and the flow follows it over throngMemory.
	throngRise, throngFall, throngMemory = 0.15, 0.2, 10.0
	// A channel that has shown neither lag nor queue for throngRoom seconds may have far more room.
	throngRoom = 15.0
)

// throng steers the trickle of a large crowd, once that has filled its channel. Its news is 3 s old, and what the worst tablet gains
// in a second is out by a packet or two. A rate that followed those would keep overrunning the channel.
type throng struct {
	holds float64 // how much longer, while positive
}

// follow returns the multiple of the flow to admit, or 0 if the trickle's usual rules apply.
func (h *throng) follow(r reading, flow float64) float64 {
	spare := min(throngLag-r.unread/flow, throngQueue-r.queue)
	if h.holds -= r.dt; r.pressed && (spare < throngLag/2 || r.queue > throngQueue/3) {
		h.holds = throngRoom
	}
	// Deeper trouble is no ripple, and a ceiling says nothing of the channel.
	if r.Crowd < throngSize || r.running < formed || r.awaited || r.trip < 1 || spare < -promisedDelay {
		h.holds = 0
	}
	if h.holds <= 0 {
		return 0
	}
	return 1 + min(max(spare/4, -throngFall), throngRise)
}

// awaitsThrong reports that much of a throng has yet to link. Its channel looks empty until then.
func (r *reading) awaitsThrong() bool {
	return r.Crowd >= throngSize && !r.gathered && r.running < linking && r.tablets < (1-few)*float64(r.Crowd)
}
