package scenario

import (
	"reflect"
	"strings"
	"testing"
)

func TestDegreesAreNotTakenForMetres(t *testing.T) {
	for site, degrees := range map[string]bool{
		"positions: [[51.3397, 12.3731], [51.3421, 12.3802], [51.3355, 12.3690]]":                               true,
		"positions: [[-122.41, 37.77], [-122.42, 37.78], [-122.4, 37.7]]":                                       true,
		"positions: [[0, 0], [23.81, 90.41], [23.82, 90.42]]":                                                   true,
		"positions: [[51.5, -2.6], [51.6, -2.6], [51.7, -2.6]], radio: {rate_by_range: [[0, 400], [1500, 40]]}": true,
		"positions: [[0, 0], [0, 111.2], [0, 111.3]], names: [post, desk 1, desk 2]":                            false,
		"positions: [[0, 0], [0.5, 0], [0, 0.5]]":                                                               false,
		"positions: [[10, 10], [20, 10], [30, 80]]":                                                             false,
		"positions: [[10, 10], [10, 10], [10, 10]]":                                                             false,
		"positions: [[500, 500], [500.5, 500], [500, 500.5]]":                                                   false,
		"positions: [[9, 9], [9.2, 9], [9, 9.2]], radio: {rate_by_range: [[0.3, 400]]}":                         false,
	} {
		_, err := Parse([]byte("{duration: 1s, nodes: 3, " + site + "}"))
		if (err != nil) != degrees || degrees && !strings.Contains(err.Error(), "degrees") {
			t.Errorf("%s: %v", site, err)
		}
	}
}

func TestANoisyRadioSurvivesEncoding(t *testing.T) {
	s, err := Parse([]byte("{duration: 1s, nodes: 2, links: [[0, 1, 40]], " +
		"radio: {signal: false, signal_noise: 0.2, scan_loss: 0.05, loss_burst: 4, clock_drift: 50}}"))
	if err != nil {
		t.Fatal(err)
	}
	if r := s.Radio; !r.NoSignal || r.SignalNoise != 0.2 || r.ScanLoss != 0.05 || r.LossBurst != 4 || r.ClockDrift != 50 {
		t.Errorf("read %+v", r)
	}
	if again, err := Parse(s.Encode()); err != nil || !reflect.DeepEqual(again, s) {
		t.Errorf("read back %+v, %v", again, err)
	}
}
