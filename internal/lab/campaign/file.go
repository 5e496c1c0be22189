package campaign

import (
	"bytes"
	"fmt"

	"go.yaml.in/yaml/v4"

	"tidecast/internal/base/bounded"
	"tidecast/internal/lab/scenario"
)

// divider stands between a trial's scenario and its conditions.
const divider = "\n---\n"

// Encode writes the trial as two YAML documents, so that it outlives changes to what a seed draws.
func (t Trial) Encode() ([]byte, error) {
	var conditions yaml.Node
	if err := conditions.Encode(t.Conditions); err != nil {
		return nil, err
	}
	for _, value := range conditions.Content {
		for _, fault := range value.Content {
			fault.Style = yaml.FlowStyle
		}
	}
	text, err := yaml.Dump(&conditions, yaml.WithLineWidth(-1))
	return append(append(bytes.TrimSpace(t.Scenario.Encode()), divider...), text...), err
}

// Read reads a file that Encode wrote, or that somebody has since edited.
func Read(path string) (Trial, error) {
	text, err := bounded.ReadFile(path, scenario.MaxFileBytes)
	if err != nil {
		return Trial{}, err
	}
	trial, err := parse(text)
	if err != nil {
		return Trial{}, fmt.Errorf("%s: %w", path, err)
	}
	return trial, nil
}

func parse(text []byte) (t Trial, err error) {
	site, conditions, divided := bytes.Cut(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte(divider))
	if t.Scenario, err = scenario.Parse(site); err == nil && divided {
		// The blank lines keep the line numbers of its errors true.
		lines := bytes.Repeat([]byte("\n"), bytes.Count(site, []byte("\n"))+2)
		err = yaml.Load(append(lines, conditions...), &t.Conditions, yaml.WithKnownFields())
	}
	return t, err
}
