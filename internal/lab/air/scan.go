package air

import (
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

// ScanEvery is how often a driver calls Scan on each end.
const ScanEvery = time.Second

const signalSteps = 8

// Signal is the strength at which a pair of that rate hears each other.
func Signal(pps float64) int {
	step := (pps - world.SlowestPPS) * signalSteps / (world.FastestPPS - world.SlowestPPS)
	return int(min(max(step, 0), signalSteps-1))
}

// SetBeacon implements radio.Radio. It cuts a beacon that is too long.
func (e *End) SetBeacon(beacon []byte) {
	e.beacon = append(e.beacon[:0], beacon[:min(len(beacon), radio.MaxBeacon)]...)
}

// Beacon is what the driver shows to other ends' scans, valid until the next SetBeacon. heard is
// false while the node is paused or down.
func (e *End) Beacon() (beacon []byte, heard bool) { return e.beacon, e.listener != nil && !e.paused }

// NextScan is the first time after now at which this end scans. Ends are spread over the second, as
// real radios would be.
func (e *End) NextScan(now time.Duration) time.Duration {
	phase := time.Duration(scenario.Draw(e.rules.seed, scenario.ForAir, uint64(e.node), 0, 0) % uint64(ScanEvery))
	return now + ScanEvery - (now+ScanEvery-phase)%ScanEvery
}

// Scanner holds the memory for scans. Ends that do not scan at the same moment can share one.
type Scanner struct {
	// Beacon returns what that node's End.Beacon lately did.
	Beacon func(node int) (beacon []byte, heard bool)

	sightings []radio.Sighting
	beacons   []byte
}

// Scan tells a running node who is in reach.
func (s *Scanner) Scan(e *End) {
	if _, running := e.Beacon(); !running {
		return
	}
	reach := e.rules.world.Reach(int(e.node))
	s.sightings, s.beacons = s.sightings[:0], slices.Grow(s.beacons[:0], len(reach)*radio.MaxBeacon)
	now, ofEnd := e.medium.Now(), scenario.Draw(e.rules.seed, scenario.ForScans, uint64(e.node))
	for _, pair := range reach {
		beacon, heard := s.Beacon(pair.Peer)
		if signal, sighted := e.sight(pair, now, ofEnd); heard && sighted {
			start := len(s.beacons)
			s.beacons = append(s.beacons, beacon...)
			s.sightings = append(s.sightings, radio.Sighting{
				Peer: radio.Addr(pair.Peer), Signal: signal, Beacon: slices.Clip(s.beacons[start:]),
			})
		}
	}
	e.listener.Scan(now, s.sightings)
}

// sight is what this scan makes of a peer in reach. Its draws are apart from the frames', so noise moves no loss.
func (e *End) sight(pair world.Pair, now time.Duration, ofEnd uint64) (signal int, sighted bool) {
	r := &e.rules.radio
	drawn := scenario.DrawOn(ofEnd, uint64(pair.Peer), uint64(now))
	chance := func(of uint64) float64 { return scenario.Fraction(scenario.DrawOn(drawn, of)) }
	signal, sighted = Signal(pair.PPS), r.ScanLoss == 0 || chance(0) >= r.ScanLoss
	if r.NoSignal {
		return radio.NoSignal, sighted
	}
	if r.SignalNoise > 0 {
		if draw := chance(1); draw < r.SignalNoise/2 {
			signal--
		} else if draw < r.SignalNoise {
			signal++
		}
	}
	return min(max(signal, 0), signalSteps-1), sighted
}
