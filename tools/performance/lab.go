package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/lab/checkout"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/protocol/core"
)

// nodesPerCore is the size of mesh past which a run is given more cores.
const nodesPerCore = 400

var defaultPolicy = core.Coded.Name

type job struct {
	*scenario.Scenario
	policy string
	// ungoverned lets the post take all of a steady load, whatever the tablets report.
	ungoverned bool
}

func (j job) request() request {
	r := request{Scenario: j.Encode(), Policy: j.policy}
	if j.ungoverned {
		// A least pace above the load leaves admission nothing to hold back.
		r.MinRate = 2 * j.Load[0].PPS
	}
	return r
}

// lab does runs, each once however many sections ask for it.
type lab struct {
	options
	ctx  context.Context
	code string // what is measured, named before anything is rewritten
	free *cores
	runs sync.Map // a request's JSON to a func() (*outcome, error)
	log  *log.Logger
}

func newLab(ctx context.Context, o options, progress io.Writer) *lab {
	return &lab{options: o, ctx: ctx, code: checkout.Name(ctx), free: newCores(o.cores), log: log.New(progress, "", 0)}
}

// runAll returns the jobs' outcomes in their order.
func (l *lab) runAll(jobs []job) (sweep, error) {
	outcomes := make(sweep, len(jobs))
	var group errgroup.Group
	for i, j := range jobs {
		group.Go(func() error {
			input, err := json.Marshal(j.request())
			if err != nil {
				return err
			}
			once, _ := l.runs.LoadOrStore(string(input), sync.OnceValues(func() (*outcome, error) { return l.cached(j, input) }))
			if outcomes[i], err = once.(func() (*outcome, error))(); err != nil {
				return fmt.Errorf("%s with %s: %w", j.Name, j.policy, err)
			}
			return nil
		})
	}
	return outcomes, group.Wait()
}

// programHash names the code under test, which is linked into this program.
var programHash = sync.OnceValues(func() ([sha256.Size]byte, error) {
	path, err := os.Executable()
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	program, err := os.ReadFile(path)
	return sha256.Sum256(program), err
})

func (l *lab) cached(j job, input []byte) (*outcome, error) {
	if l.cache == "" {
		return l.run(j, input)
	}
	program, err := programHash()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(l.cache, fmt.Sprintf("%.6x-%.10x.json", program, sha256.Sum256(input)))
	o := new(outcome)
	if saved, err := os.ReadFile(path); err == nil && json.Unmarshal(saved, o) == nil {
		return o, nil
	}
	if o, err = l.run(j, input); err != nil {
		return nil, err
	}
	saved, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	return o, writeFile(path, saved)
}

func (l *lab) run(j job, input []byte) (*outcome, error) {
	cores := min((j.Nodes+nodesPerCore-1)/nodesPerCore, l.cores)
	l.free.take(cores, j.Nodes)
	defer l.free.giveBack(cores)
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var complaint bytes.Buffer
	worker := exec.CommandContext(l.ctx, program)
	worker.Env = append(os.Environ(), workerVariable+"=1", fmt.Sprintf("GOMAXPROCS=%d", cores))
	worker.Stdin, worker.Stderr = bytes.NewReader(input), &complaint
	began := time.Now()
	output, err := worker.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, complaint.Bytes())
	}
	o := new(outcome)
	if err := json.Unmarshal(output, o); err != nil {
		return nil, err
	}
	l.log.Printf("%4.0f s  %s, seed %d, %s: share %s, p99 %s s, %s",
		time.Since(began).Seconds(), j.Name, j.Seed, j.policy, o.figures().share(), o.figures().p99(), o.promises())
	return o, nil
}
