//go:build !android && !tablet

package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/report"
)

func newCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check DIR...",
		Short: "Judge the records of one run, from one box or many",
		Long: "Judge the records that sim or cluster left, and write result.json and report.html.\n" +
			"Give every box's folder. The exit status is 0 only if no promise is broken, no tablet is unserved and no records are missing.",
		Args: arguments(1, math.MaxInt),
	}
	out := cmd.Flags().String("out", "", "`folder` for result.json and report.html (default: the first DIR)")
	cmd.RunE = func(_ *cobra.Command, dirs []string) error { return judge(cmd, cmp.Or(*out, dirs[0]), dirs...) }
	return cmd
}

// judge checks the records in dirs, and finishes in the folder out.
func judge(cmd *cobra.Command, out string, dirs ...string) error {
	return interruptibly(cmd, func() error {
		result, err := check.Folders(dirs...)
		if err != nil {
			return err
		}
		return finish(cmd.OutOrStdout(), out, result)
	})
}

// finish saves and prints a result. Its error is the command's: nil only if the run passed.
func finish(out io.Writer, dir string, result *check.Result) error {
	if err := report.Save(dir, result); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(out, "%sReport: %s\n", result.Summary(), filepath.Join(dir, "report.html")); err != nil {
		return err
	}
	return result.Err()
}
