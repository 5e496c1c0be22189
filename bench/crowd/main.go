//go:build linux

// Command crowd measures real nodes, each in a network namespace, that share emulated Wi-Fi channels. It needs root.
// ../README.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

type options struct {
	system, program, keep string
	tablets, cells, links int
	cell, link            air
	rate                  float64
	idle, warmUp, judged  time.Duration
	drain                 time.Duration
	norm                  normTuning
}

func parse(args []string) (o options, _ error) {
	f := flag.NewFlagSet("crowd", flag.ExitOnError)
	f.StringVar(&o.system, "system", "tidecast", "tidecast or norm")
	f.StringVar(&o.program, "program", "", "the tidecast to run, in place of a build of this checkout")
	f.StringVar(&o.keep, "keep", "", "a new folder in which to leave each node's files, log and last status")
	f.IntVar(&o.tablets, "tablets", 16, "in each cell")
	f.IntVar(&o.cells, "cells", 1, "in a row, with the post in the first")
	f.IntVar(&o.links, "links", 2, "from each cell to the next, each between tablets of its own")
	f.Float64Var(&o.link.mbit, "link-mbit", 4, "of each of those, for both directions together")
	f.Float64Var(&o.cell.mbit, "mbit", 10, "of each cell")
	f.IntVar(&o.cell.queue, "queue", 100, "frames that can wait for a channel")
	f.Float64Var(&o.cell.groupLoss, "loss", 0.05, "the share of group frames that each node misses")
	f.Float64Var(&o.cell.groupCost, "cost", 1, "a group frame's air time, in copies")
	f.DurationVar(&o.cell.groupHold, "hold", 0, "group frames wait for the next multiple of this")
	f.IntVar(&o.cell.deaf, "deaf", 0, "tablets of each cell that hear no group frames, and so are given --peer")
	f.Float64Var(&o.rate, "rate", 0, "updates offered a second, or 0 for all that the post takes")
	f.DurationVar(&o.idle, "idle", 10*time.Second, "before the load")
	f.DurationVar(&o.warmUp, "warm-up", 20*time.Second, "of load that is not judged")
	f.DurationVar(&o.judged, "judged", 40*time.Second, "of load that is")
	f.DurationVar(&o.drain, "drain", 10*time.Second, "the longest wait for the judged updates after that")
	f.Float64Var(&o.norm.share, "norm-share", 0.97, "NORM's fixed rate as a share of each channel, or 0 for its congestion control")
	f.IntVar(&o.norm.block, "norm-block", 220, "segments in a block")
	f.IntVar(&o.norm.parity, "norm-parity", 20, "parity segments sent unasked with each block in a cell")
	f.DurationVar(&o.norm.grtt, "norm-grtt", 10*time.Millisecond, "the most that NORM takes the round trip to be, or 0 for no limit")
	switch err := f.Parse(args); {
	case err != nil || f.NArg() > 0:
		return o, errors.New("crowd takes only flags")
	case o.tablets < 2 || o.tablets > 250 || o.cells < 1 || o.links < 1 || o.cells*(1+o.links) > 250:
		return o, errors.New("a cell has 2 to 250 tablets, and a site 1 to 250 cells and links")
	case o.cell.deaf > o.tablets || o.cells > 1 && 2*o.links > o.tablets:
		return o, errors.New("a cell has too few tablets for that -deaf or -links")
	case min(o.cell.mbit, o.link.mbit, o.cell.groupCost, o.judged.Seconds(), float64(o.cell.queue)) <= 0:
		return o, errors.New("-mbit, -link-mbit, -cost, -judged and -queue must be above 0")
	}
	o.link.queue, o.link.groupCost = o.cell.queue, 1
	return o, nil
}

func main() {
	log.SetFlags(0)
	o, err := parse(os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	r, err := run(ctx, o)
	if stop(); err != nil {
		log.Fatal(err)
	}
	fmt.Print(r)
}
