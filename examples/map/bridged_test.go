package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhatTheBridgesPublishIsDrawn(t *testing.T) {
	const event = `<event uid="%s" type="%s" stale="2030-01-31T09:00:00Z"><point lat="51.5" lon="-2.6"/><detail>%s</detail></event>`
	const point = `"geometry":{"coordinates":[-2.6,51.5],"type":"Point"}`
	for update, want := range map[string]string{
		fmt.Sprintf(event, "b7", "a-f-G", `<contact callsign="Boat 7"/>`): `"id":"b7","properties":{"name":"Boat 7","stale":"2030-01-31T09:00:00Z","type":"a-f-G"},` + point,
		fmt.Sprintf(event, "d1", "t-x-d-d", `<link uid="b7"/>`):           `"id":"b7","geometry":null`,
		`{"topic":"g/4","json":{"lat":51.5,"lon":-2.6}}`:                  `"id":"g/4","properties":{"lat":51.5,"lon":-2.6,"name":"g/4"},` + point,
		`{"topic":"g/4","json":{"type":"Feature","id":1,` + point + `}}`:  `"id":1,` + point,
	} {
		features, ok := featuresOf(update)
		if !ok || len(features) != 1 {
			t.Fatalf("%s drew %s", update, features)
		}
		if f, err := parseFeature(features[0]); err != nil || !strings.Contains(string(f.json), want) {
			t.Errorf("%s drew %s, %v", update, f.json, err)
		}
	}
}
