package link

import "math"

// What a filter estimates, all in seconds.
const (
	finish  = iota // from when the last frame was sent until it is off the air
	base           // from then until it arrives, on average, plus the difference of the two clocks
	airTime        // of a frame of typicalBytes
	perByte        // what radio.MaxFrame more bytes would add to that
	unknowns
)

type vector = [unknowns]float64

// filter is a Kalman filter over a radio's queue. A frame starts when it is sent or when the one before
// it finishes, whichever is later. So frames that find the radio idle show the base, and those that
// queue show the air time, each as far as the jitter allows.
type filter struct {
	mean       vector
	covariance [unknowns]vector
}

func (f *filter) deviation(of int) float64 { return math.Sqrt(max(f.covariance[of][of], 0)) }

// forget makes an unknown independent of the others, and that uncertain.
func (f *filter) forget(which int, deviation float64) {
	f.scale(which, 0)
	f.covariance[which][which] = deviation * deviation
}

func (f *filter) scale(which int, by float64) {
	for i := range unknowns {
		f.covariance[which][i] *= by
		f.covariance[i][which] *= by
	}
}

// dot is written out, as the loops over unknowns below are, since the compiler unrolls none.
func dot(a, b *vector) float64 { return a[0]*b[0] + a[1]*b[1] + a[2]*b[2] + a[3]*b[3] }

// project gives a weighted sum of the unknowns and its variance, and fills in its covariance with each.
func (f *filter) project(weights, with *vector) (mean, variance float64) {
	c := &f.covariance
	with[0], with[1], with[2], with[3] = dot(&c[0], weights), dot(&c[1], weights), dot(&c[2], weights), dot(&c[3], weights)
	return dot(weights, &f.mean), max(dot(weights, with), 0)
}

// sure is the number of standard deviations that leave no doubt.
const sure = 3

// wait turns finish into the wait of a frame that is sent gap later.
func (f *filter) wait(gap float64) {
	left, deviation := f.mean[finish]-gap, max(f.deviation(finish), 1e-9)
	switch busy := left / deviation; {
	case busy > sure:
		f.mean[finish] = left
	case busy < -sure:
		f.mean[finish] = 0
		f.forget(finish, 0)
	default: // the moments of a normal variable that is cut off at zero
		chance, density := math.Erfc(-busy/math.Sqrt2)/2, math.Exp(-busy*busy/2)/(math.Sqrt2*math.SqrtPi)
		mean := left*chance + deviation*density
		f.scale(finish, chance)
		f.mean[finish] = mean
		f.covariance[finish][finish] = max((left*left+deviation*deviation)*chance+left*deviation*density-mean*mean, 0)
	}
}

// transmit adds to finish the air time of a frame that is longer than typical by that share of radio.MaxFrame.
func (f *filter) transmit(longer float64) {
	c, with := &f.covariance, new(vector)
	f.mean[finish], c[finish][finish] = f.project(&vector{finish: 1, airTime: 1, perByte: longer}, with)
	c[finish][1], c[finish][2], c[finish][3] = with[1], with[2], with[3]
	c[1][finish], c[2][finish], c[3][finish] = with[1], with[2], with[3]
}

var delayWeights = vector{finish: 1, base: 1}

// surprise is how much longer than expected the last frame took to arrive, and the variance of that.
func (f *filter) surprise(delay, noise float64) (late, variance float64) {
	c := &f.covariance
	return delay - f.mean[finish] - f.mean[base], max(c[finish][finish]+2*c[finish][base]+c[base][base], 0) + noise
}

// correct takes in a surprise in a weighted sum of the unknowns, which was seen with that variance.
func (f *filter) correct(weights *vector, late, noise float64) {
	c, with := &f.covariance, new(vector)
	_, variance := f.project(weights, with)
	variance += noise
	for i := range unknowns {
		row, gain := &c[i], with[i]/variance
		f.mean[i] += gain * late
		row[0], row[1], row[2], row[3] = row[0]-gain*with[0], row[1]-gain*with[1], row[2]-gain*with[2], row[3]-gain*with[3]
	}
	c[0][1], c[0][2], c[0][3], c[1][2], c[1][3], c[2][3] = c[1][0], c[2][0], c[3][0], c[2][1], c[3][1], c[3][2] // or rounding would part them
}
