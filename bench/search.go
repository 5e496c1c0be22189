package main

import "math"

// leastRate ends a search that finds nothing to pass.
const leastRate = 3

// highest finds a whole rate that keeps up while one at most a share step higher does not, or 0.
// It takes growing strides from guess until it has one of each, and then halves the gap.
func highest(guess, step float64, keepsUp func(rate float64) (bool, error)) (float64, error) {
	passed, failed := 0.0, math.Inf(1)
	for rate, stride := max(math.Round(guess), leastRate), 1+step; rate >= leastRate; stride = min(stride*stride, 2) {
		ok, err := keepsUp(rate)
		if err != nil {
			return 0, err
		}
		if ok {
			passed = rate
		} else {
			failed = rate
		}
		switch {
		case failed <= math.Ceil(passed*(1+step)):
			return passed, nil
		case math.IsInf(failed, 1):
			rate = math.Ceil(passed * stride)
		case passed == 0:
			rate = min(math.Ceil(failed/stride), failed-1)
		default:
			rate = math.Round((passed + failed) / 2)
		}
	}
	return 0, nil
}
