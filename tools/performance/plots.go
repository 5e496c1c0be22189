package main

import (
	"bytes"
	"fmt"
	"image/color"
	"path/filepath"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"tidecast/internal/lab/check"
)

const plotWidth, plotHeight = 620, 270 // points

// palette can be told apart without red and green.
var palette = []color.RGBA{{0, 114, 178, 255}, {230, 159, 0, 255}, {204, 121, 167, 255}}

// series is one line of a plot.
type series struct {
	name    string
	seconds []check.Second
}

// plotLags draws the worst lag through each run, and returns the Markdown that shows it.
func (l *lab) plotLags(file, title string, runs []series) (string, error) {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, "seconds", "the worst tablet's lag, s"
	p.Y.Min, p.Legend.Top = 0, true
	grid := plotter.NewGrid()
	grid.Vertical.Color = nil
	p.Add(grid)
	for i, run := range runs {
		var points plotter.XYs
		for at, second := range run.seconds {
			points = append(points, plotter.XY{X: float64(at), Y: second.WorstLagS})
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return "", err
		}
		line.Color, line.Width = palette[i%len(palette)], 1.5
		p.Add(line)
		p.Legend.Add(run.name, line)
	}
	p.Y.Max *= 1 + 0.1*float64(len(runs)) // room for the legend
	drawing, err := p.WriterTo(plotWidth, plotHeight, "svg")
	if err != nil {
		return "", err
	}
	var svg bytes.Buffer
	if _, err := drawing.WriteTo(&svg); err != nil {
		return "", err
	}
	name := "plots/" + file + ".svg"
	return fmt.Sprintf("![%s](%s)\n", title, name), writeFile(filepath.Join(filepath.Dir(l.page), name), svg.Bytes())
}
