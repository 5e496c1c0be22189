package main

import (
	"bytes"
	"fmt"
	"image/color"
	"math"
	"path/filepath"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
)

const plotWidth, plotHeight = 620, 270 // points

// palette can be told apart without red and green.
var palette = []color.RGBA{{0, 114, 178, 255}, {230, 159, 0, 255}, {204, 121, 167, 255}, {90, 90, 90, 255}, {86, 180, 233, 255}}

// series is one colour of a plot. A NaN is left out.
type series struct {
	name   string
	values []float64
}

// chart is a plot with a value of each series for each place along its foot.
type chart struct {
	file, title, across, up string
	series                  []series
}

func (c chart) canvas() *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = c.title, c.across, c.up
	p.Y.Min, p.Legend.Top = 0, true
	grid := plotter.NewGrid()
	grid.Vertical.Color = nil
	p.Add(grid)
	return p
}

// bars draws a group of bars for each label, and returns the Markdown that shows them.
func (l *lab) bars(c chart, labels []string) (string, error) {
	p := c.canvas()
	width := vg.Length(0.6 * plotWidth / float64((len(labels)+1)*len(c.series)))
	for i, s := range c.series {
		heights := make(plotter.Values, len(s.values))
		for place, value := range s.values {
			if !math.IsNaN(value) {
				heights[place] = value
			}
		}
		bars, err := plotter.NewBarChart(heights, width)
		if err != nil {
			return "", err
		}
		bars.Color, bars.LineStyle.Width = palette[i%len(palette)], 0
		bars.Offset = width * vg.Length(float64(i)-float64(len(c.series)-1)/2)
		p.Add(bars)
		p.Legend.Add(s.name, bars)
	}
	p.NominalX(labels...)
	p.X.Max += 0.25*float64(len(labels)) + 0.3 // room for the legend
	return l.save(c, p)
}

// lines draws each series against xs, or against its values' own places if xs is nil. xs are on a log scale.
func (l *lab) lines(c chart, xs []float64) (string, error) {
	p := c.canvas()
	for i, s := range c.series {
		var points plotter.XYs
		for place, y := range s.values {
			x := float64(place)
			if xs != nil {
				x = xs[place]
			}
			if !math.IsNaN(y) {
				points = append(points, plotter.XY{X: x, Y: y})
			}
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return "", err
		}
		line.Color, line.Width = palette[i%len(palette)], 1.5
		p.Add(line)
		p.Legend.Add(s.name, line)
	}
	if xs != nil {
		var ticks plot.ConstantTicks
		for _, x := range xs {
			ticks = append(ticks, plot.Tick{Value: x, Label: strconv.FormatFloat(x, 'f', -1, 64)})
			p.X.Min, p.X.Max = min(p.X.Min, x*0.9), max(p.X.Max, x*1.1)
		}
		p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, ticks
	}
	p.Y.Max *= 1 + 0.1*float64(len(c.series)) // room for the legend
	return l.save(c, p)
}

func (l *lab) save(c chart, p *plot.Plot) (string, error) {
	drawing, err := p.WriterTo(plotWidth, plotHeight, "svg")
	if err != nil {
		return "", err
	}
	var svg bytes.Buffer
	if _, err := drawing.WriteTo(&svg); err != nil {
		return "", err
	}
	name := "plots/" + c.file + ".svg"
	return fmt.Sprintf("![%s](%s)\n", c.title, name), writeFile(filepath.Join(filepath.Dir(l.page), name), svg.Bytes())
}
