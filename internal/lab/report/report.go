// Package report writes a judged run for programs and for people: result.json and report.html.
package report

import (
	"bytes"
	"compress/gzip"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"os"
	"path/filepath"

	"tidecast/internal/lab/check"
)

//go:embed page
var files embed.FS

// Save writes a result into dir.
func Save(dir string, result *check.Result) error {
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "result.json"), append(text, '\n'), 0o644); err != nil {
		return err
	}
	page, err := render(result)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "report.html"), page, 0o644)
}

// render returns one page that needs no other file.
func render(result *check.Result) ([]byte, error) {
	data, err := pack(map[string]any{"charts": chartsOf(result), "replay": replayOf(result.Timeline), "opensAt": opensAt(result)})
	if err != nil {
		return nil, err
	}
	layout, err := template.New("report.html").Funcs(template.FuncMap{
		"seconds": check.Seconds,
		"percent": func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) },
		"number":  func(figure float64) string { return fmt.Sprintf("%.2f", figure) },
		"tablet": func(node int) []check.Phrase {
			return []check.Phrase{{Text: result.Timeline.Scenario.NameOf(node), Node: &node}}
		},
		"text":   inline[string],
		"script": inline[template.JS],
		"style":  inline[template.CSS],
	}).ParseFS(files, "page/report.html")
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = layout.Execute(&page, struct {
		*check.Result
		Data string
	}{result, data})
	return page.Bytes(), err
}

func inline[T ~string](name string) (T, error) {
	text, err := files.ReadFile("page/" + name)
	return T(text), err
}

// pack shrinks the frames, which are much alike, for the browser to unpack.
func pack(data any) (string, error) {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(zip).Encode(data), zip.Close())
	return base64.RawURLEncoding.EncodeToString(packed.Bytes()), err
}

// opensAt is the second that the map shows first.
func opensAt(result *check.Result) float64 {
	if second, broken := result.FirstBreach(); broken {
		return second
	}
	if result.Settled != nil {
		return (result.Settled.FromS + result.Settled.ToS) / 2
	}
	return 0.9 * result.Timeline.Scenario.Duration.Seconds()
}
