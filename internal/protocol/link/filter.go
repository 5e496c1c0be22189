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

// project gives a weighted sum of the unknowns, its variance, and its covariance with each.
func (f *filter) project(weights *vector) (mean, variance float64, with vector) {
	for i := range unknowns {
		row := &f.covariance[i]
		with[i] = row[0]*weights[0] + row[1]*weights[1] + row[2]*weights[2] + row[3]*weights[3]
		mean += weights[i] * f.mean[i]
		variance += weights[i] * with[i]
	}
	return mean, max(variance, 0), with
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
	mean, variance, with := f.project(&vector{finish: 1, airTime: 1, perByte: longer})
	for i := range unknowns {
		f.covariance[finish][i], f.covariance[i][finish] = with[i], with[i]
	}
	f.mean[finish], f.covariance[finish][finish] = mean, variance
}

var delayWeights = vector{finish: 1, base: 1}

// surprise is how much longer than expected the last frame took to arrive, and the variance of that.
func (f *filter) surprise(delay, noise float64) (late, variance float64) {
	c := &f.covariance
	return delay - f.mean[finish] - f.mean[base], max(c[finish][finish]+2*c[finish][base]+c[base][base], 0) + noise
}

// correct takes in a surprise in a weighted sum of the unknowns, which was seen with that variance.
func (f *filter) correct(weights *vector, late, noise float64) {
	_, variance, with := f.project(weights)
	variance += noise
	for i := range unknowns {
		gain := with[i] / variance
		f.mean[i] += gain * late
		for j := range i + 1 {
			f.covariance[i][j] -= gain * with[j]
			f.covariance[j][i] = f.covariance[i][j]
		}
	}
}
