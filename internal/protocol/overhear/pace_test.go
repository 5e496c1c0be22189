package overhear

import (
	"testing"
	"time"
)

func TestATrainThatWasReadAllAtOnceDoesNotSetThePace(t *testing.T) {
	const channel, queue = 500, 100 // frames a second, and frames
	r := newRoom(4)
	g := r.members[0].groups[0]
	g.trial.rates[1] = 1e6
	g.startAfresh()
	heard := hearing{Voice: g.speech.voice}
	var freeAt, toldAt time.Duration
	for end := r.now + 10*time.Second; r.now < end; r.now = max(g.pace.freeAt, r.now+time.Microsecond) {
		g.speech.number++
		g.pace.spend(r.now, g.speech.number)
		if freeAt-r.now < queue*time.Second/channel {
			freeAt = max(freeAt, r.now) + time.Second/channel
			heard.Highest, heard.At, heard.Came = g.speech.number, microseconds(freeAt), heard.Came+1
		}
		if r.now-toldAt > hearingGap {
			toldAt = r.now
			g.heardOfSpeech(r.now, g.neighbours[0], heard)
		}
	}
	if sent := g.speech.number; heard.Came < 9*channel || sent > 11*channel {
		t.Errorf("in 10 s, %d frames were sent and %d came", sent, heard.Came)
	}
}
