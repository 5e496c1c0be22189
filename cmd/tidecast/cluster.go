//go:build !android && !tablet

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tidecast/internal/lab/baseline"
	"tidecast/internal/lab/cluster"
)

type clusterFlags struct {
	cluster.Config
	run            runFlags
	boxes, startAt string
}

func newClusterCommand() *cobra.Command {
	var f clusterFlags
	cmd := &cobra.Command{
		Use:   "cluster SCENARIO --out DIR",
		Short: "Run a scenario on real processes, and judge it",
		Long: `Cluster gives each node a process, a UDP socket and a disk folder, and emulates the radio between them.
It exits 0 only when no promise is broken.

To spread a run over several boxes, start each with the same scenario, --boxes and --start-at, and its
own --box. Then give all their folders to "tidecast check". Start a box again to have it rejoin its run.`,
		Example: "  tidecast cluster site.yaml --out run\n" +
			"  tidecast cluster site.yaml --out run-1 --box 1 --boxes alpha:7400,beta:7400 --start-at 2030-01-02T15:04:05Z",
		Args: arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := errors.Join(f.readScenario(cmd, args[0]), f.readBoxes(cmd)); err != nil {
				return err
			}
			if err := runBox(cmd, f.Config, args[0]); err != nil {
				return err
			}
			if len(f.Boxes) > 1 {
				cmd.PrintErrf("Box %d is done. To judge the run, give %s and the other boxes' folders to \"tidecast check\".\n", f.Box, f.Out)
				return nil
			}
			return judge(cmd, f.Out, f.Out)
		},
	}
	f.run.addTo(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.Data, "data", "", "`folder` for the nodes' disks (default: the one for the records)")
	flags.BoolVar(&f.Keep, "keep", false, "keep the nodes' disks after the run")
	flags.IntVar(&f.Box, "box", 0, "which of the boxes this is, from 0")
	flags.StringVar(&f.boxes, "boxes", "", "every box's UDP `host:port,...`, or a file of them")
	flags.StringVar(&f.startAt, "start-at", "", "when the run starts, as an RFC 3339 `time` or seconds since 1970")
	return cmd
}

func (f *clusterFlags) readScenario(cmd *cobra.Command, path string) (err error) {
	if f.Out, f.Policy = f.run.out, f.run.policy; f.Out == "" {
		return errors.New("cluster needs --out DIR, a folder for the run's records")
	}
	if _, err := baseline.Find(f.Policy); err != nil {
		return err
	}
	f.Scenario, err = f.run.readScenario(cmd, path)
	return err
}

func (f *clusterFlags) readBoxes(cmd *cobra.Command) (err error) {
	if f.startAt != "" {
		if f.StartAt, err = cluster.ParseStart(f.startAt); err != nil {
			return fmt.Errorf("--start-at: %w", err)
		}
	}
	if f.boxes == "" && !cmd.Flags().Changed("box") {
		return nil
	}
	if f.boxes == "" || f.startAt == "" || !cmd.Flags().Changed("box") {
		return errors.New("a run over several boxes needs all of --box, --boxes and --start-at")
	}
	if f.Boxes, err = cluster.ParseBoxes(f.boxes); err != nil {
		return fmt.Errorf("--boxes: %w", err)
	}
	if f.Box < 0 || f.Box >= len(f.Boxes) {
		return fmt.Errorf("--box %d is not one of the %d boxes, which count from 0", f.Box, len(f.Boxes))
	}
	return nil
}

// runBox runs one box with this program as its nodes, and shows its progress.
func runBox(cmd *cobra.Command, config cluster.Config, inputs ...string) (err error) {
	if config.Program, err = os.Executable(); err != nil {
		return err
	}
	if err := makeRunFolder(config.Out, append(config.Scenario.FeedFiles(), inputs...)...); err != nil {
		return err
	}
	terminal := cluster.NewTerminal(cmd.ErrOrStderr(), config.Scenario.Duration)
	defer terminal.Close()
	config.Data, config.Watcher = cmp.Or(config.Data, config.Out), terminal
	return cluster.Run(cmd.Context(), config)
}
