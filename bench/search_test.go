package main

import "testing"

func TestHighestFindsTheLimitFromAnyGuess(t *testing.T) {
	for _, limit := range []float64{0, 7, 100, 301, 5000} {
		for _, guess := range []float64{6, 99.5, 300, 9000} {
			trials := 0
			got, err := highest(guess, 0.01, func(rate float64) (bool, error) {
				trials++
				return rate <= limit, nil
			})
			if err != nil || got > limit || got < limit/1.01-1 || trials > 30 {
				t.Errorf("limit %g, guess %g: found %g in %d trials, error %v", limit, guess, got, trials, err)
			}
		}
	}
}
