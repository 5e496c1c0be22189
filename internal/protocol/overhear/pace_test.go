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
	g.startAfresh(r.now)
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

func TestASpeakerThatSharesTheAirTellsWhatAllOfItBrings(t *testing.T) {
	const channel, own = 1000, 250
	r := newRoom(4)
	speaker, other := r.speaker(0), r.speaker(1)
	speaker.trial.pays, speaker.trial.rates[1] = true, channel
	speaker.pace.start(own)
	for range 4 * (channel - own) {
		r.now += time.Second / (channel - own)
		speaker.Overhear(r.now, 1, other.seal(r.now, &other.speech, &frame{kind: newsFrame, level: 1, content: []byte{0}}))
	}
	speaker.speaker.spokeAt = r.now
	if voice, _ := speaker.VoiceOn(r.now, 1); voice.Goodput < 0.8*channel || voice.Goodput > channel {
		t.Errorf("it tells of %.0f packets a second", voice.Goodput)
	}
}
