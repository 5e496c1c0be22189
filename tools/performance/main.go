// Command performance regenerates the tables and plots of docs/performance.md.
// It is a module of its own, so that programs which import tidecast do not depend on a plotting library.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

type options struct {
	folder, page, readme, peers, cache string
	sections                           []string
	cores, nodes, seeds                int
	firstSeed                          uint64
}

// section fills the page's region of the same name.
type section struct {
	name  string
	write func(*lab) (string, error)
}

// headline is the one region that is in the README.
const headline = "headline"

var sections = []section{
	simulated(headline, headlineSection), simulated("anysite", anySiteSection), simulated("scenarios", scenariosSection),
	simulated("returns", returnsSection), simulated("failures", failuresSection), {"peers", peersSection},
}

// simulated is a section of this program's own runs. It opens by naming their code.
func simulated(name string, write func(*lab) (string, error)) section {
	return section{name, func(l *lab) (string, error) {
		text, err := write(l)
		return paragraphs(figuresOf(l.code), text), err
	}}
}

func figuresOf(code string) string { return "*Figures of " + code + ".*\n" }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := command().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	o := options{folder: "scenarios"}
	var names []string
	for _, s := range sections {
		names = append(names, s.name)
	}
	root := &cobra.Command{
		Use:   "performance [SCENARIO-FOLDER]",
		Short: "Regenerate the tables and plots of docs/performance.md. Run it from the repository's root.",
		Args:  cobra.MaximumNArgs(1), SilenceUsage: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if os.Getenv(workerVariable) != "" {
				return work(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
			}
			if len(args) > 0 {
				o.folder = args[0]
			}
			for _, name := range o.sections {
				if !slices.Contains(names, name) {
					return fmt.Errorf("no section is called %q; the sections are %s", name, strings.Join(names, ", "))
				}
			}
			if o.cores < 1 || o.seeds < 1 {
				return errors.New("--cores and --seeds must be 1 or more")
			}
			return regenerate(newLab(cmd.Context(), o, cmd.ErrOrStderr()))
		},
	}
	flags := root.Flags()
	flags.StringSliceVar(&o.sections, "sections", names, "the regions to rewrite")
	flags.StringVar(&o.page, "page", "docs/performance.md", "the page; plots go in the folder plots beside it")
	flags.StringVar(&o.readme, "readme", "README.md", "the page that has the headline")
	flags.StringVar(&o.peers, "peers", "bench/results.json", "the peer comparison's results")
	flags.StringVar(&o.cache, "cache", "", "folder that keeps each run's figures, so that the same code need not run it again")
	flags.IntVar(&o.cores, "cores", runtime.GOMAXPROCS(0), "cores to use")
	flags.IntVar(&o.nodes, "nodes", 800, "skip larger scenario files")
	flags.IntVar(&o.seeds, "seeds", 3, "drawn sites of each kind")
	flags.Uint64Var(&o.firstSeed, "first-seed", 1000, "the first seed of the drawn sites")
	return root
}

// regenerate runs the sections side by side. Each is saved as it ends, whatever becomes of the others.
func regenerate(l *lab) error {
	figures, readme := &page{path: l.page}, &page{path: l.readme}
	pageOf := func(section string) *page {
		if section == headline {
			return readme
		}
		return figures
	}
	for _, name := range l.sections {
		if err := pageOf(name).check(name); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, s := range sections {
		if !slices.Contains(l.sections, s.name) {
			continue
		}
		group.Go(func() error {
			text, err := s.write(l)
			if err == nil {
				err = pageOf(s.name).replace(s.name, text)
			}
			if err != nil {
				l.log.Printf("%s failed: %v", s.name, err)
				return fmt.Errorf("%s: %w", s.name, err)
			}
			l.log.Printf("%s is rewritten", s.name)
			return nil
		})
	}
	return group.Wait()
}
