package phases

import (
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/promise"
)

// leastPace keeps the stream alive whatever tablets report.
const leastPace = 5

// The governor's tuning. Times are in seconds. journal/steering-by-shortfall.md has the measurements.
const (
	// How long readings are remembered.
	carriedMemory = 0.3
	queueMemory   = 2.0
	peakMemory    = 3.0
	fullMemory    = 0.7
	boundMemory   = 5.0
	usualMemory   = 8.0

	// inflowSlack allows for a node's taking its links to be as fast both ways.
	inflowSlack = 1.05
	// The bound is doubted once it has been met for doubtTime with under noQueue.
	doubtTime = 2.0
	noQueue   = 0.02

	// The window is windowTime beyond the trip, or a block and a second, or blind packets while seeking. It is at most mostSurge packets
	// more than usual, and shuts over a further share, closing.
	windowTime = 1.9
	blind      = 3.0 * packet.BlockSize
	mostSurge  = 15 * assume.SlowestLink
	closing    = 0.3

	// The post clears a queue past quietQueue in queueTime, and a delay past mostLag in lagTime, but slows by no
	// more than mostSlowing for them.
	quietQueue  = 0.2
	queueTime   = 16.0
	mostLag     = 0.78 * float64(promise.Delay/time.Second)
	lagTime     = 8.0
	mostSlowing = 0.1
	// headroom is the multiple of a load that fits for which links plan.
	headroom = 1.05

	// A search starts at firstGuess, and plans for stretch times the peak. It ends, at above times the peak, when
	// that has not risen by growth for plateauTrips and plateauTime, or for grossWait of that with a grossShortfall.
	// Until thoroughUntil after a change it waits thoroughWait longer.
	firstGuess     = 1.07 * assume.Stream
	stretch        = 1.3
	above          = 1.03
	growth         = 1.07
	plateauTrips   = 1.5
	plateauTime    = 1.0
	grossShortfall = 0.05
	grossWait      = 0.4
	thoroughUntil  = 30.0
	thoroughWait   = 2.0
	// On a LAN, while no tablet lacks more than promptTime of the stream, a search also grows e-fold in sprintTime, up
	// to sprintShare of the bound less the first guess, which on radios is nothing.
	promptTime   = 0.15
	sprintTime   = 0.25
	sprintMemory = 1.0
	sprintShare  = 1.0 / 8
	// Cruising ends when the mesh carries under collapse of the capacity, or when that or its bound has risen by surprise.
	collapse = 0.55
	surprise = 1.15
	// A tablet that has set the pace for stragglerTime while catching up has shown its own capacity.
	stragglerTime = 3.0

	// Until the site has been still for calmTime, the post keeps trackedBacklog waiting, makes good an error in
	// trackTime, and plans for trackedStretch times what was carried over latelyMemory, or trackFloor of what was over
	// trackMemory. After longestTrack it seeks anyway.
	calmTime       = 5.0
	trackedBacklog = 1.0
	trackTime      = 2.2
	trackedStretch = 1.08
	trackMemory    = 4.0
	latelyMemory   = 0.7
	trackFloor     = 0.4
	longestTrack   = 30.0

	// Links are fully patient on a mesh whose trip is patientTrip.
	patientTrip   = 2.5
	leastPatience = 0.25

	// A shortfall takes sensing to show at a link. For aftermath turns, it may be left over from the search.
	sensing   = 0.7
	aftermath = 2.0
	// Past aimedShortfall, the capacity falls each turn by gain times the excess, up to mostShortfall.
	aimedShortfall = 0.006
	gain           = 0.4
	mostShortfall  = 0.1
	// Under it, it rises by slowClimb a turn. That quickens by haste, up to fastClimb.
	slowClimb = 0.003
	fastClimb = 0.03
	haste     = 2.0
)
