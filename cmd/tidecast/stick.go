package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"tidecast/internal/base/packet"
	"tidecast/internal/host/stick"
)

func newExportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export FOLDER DESTINATION",
		Short: "Copy a node's stream to a USB stick",
		Long: `Copy the accepted stream from a node's folder into a new folder, or add it to an earlier export.
The node may be running. The export holds no keys, but its updates are not encrypted.`,
		Example: "  tidecast export site/post /media/usb/stream",
		Args:    arguments(2, 2),
		RunE:    runExport,
	}
}

func newImportCommand() *cobra.Command {
	var quota int64
	cmd := &cobra.Command{
		Use:   "import FOLDER SOURCE",
		Short: "Seed a node from a USB stick",
		Long: `Add an export to the log of a node that is not running. Only what the post signed is kept.
The node fetches the rest from the mesh once it starts.`,
		Example: "  tidecast import site/boat-7 /media/usb/stream",
		Args:    arguments(2, 2),
		RunE:    func(cmd *cobra.Command, args []string) error { return runImport(cmd, args, quota) },
	}
	addQuotaFlag(cmd, &quota)
	return cmd
}

func runExport(cmd *cobra.Command, args []string) error {
	result, err := stick.Export(cmd.Context(), args[0], args[1], copyProgress())
	if err != nil {
		return err
	}
	summary := fmt.Sprintf("%s holds %d packets, %d of them new.", args[1], result.Packets, result.Written)
	if result.SameDisk {
		summary += " It is on the same disk as this node or its system, so it is no backup. If you meant a stick, mount it and export again.\n"
	} else {
		summary += " The stick can be removed.\n"
	}
	if result.Lacking > 0 {
		summary += fmt.Sprintf("It lacks %d that this node has shed, has lost or has yet to store.\n", result.Lacking)
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), summary)
	return err
}

func runImport(cmd *cobra.Command, args []string, quota int64) error {
	result, err := stick.Import(cmd.Context(), args[0], args[1], quota, copyProgress())
	if err != nil && !errors.Is(err, stick.ErrPartial) {
		return err
	}
	summary := fmt.Sprintf("Verified and added %d packets. Readers of %s can have updates up to %d.\n", result.Added, args[0], result.Delivered)
	if result.Stranded > 0 {
		summary += fmt.Sprintf("It keeps %d packets of a stranded branch. Once it runs, the post publishes what the stream lacks of them.\n", result.Stranded)
	}
	_, printErr := fmt.Fprint(cmd.OutOrStdout(), summary)
	return errors.Join(err, printErr)
}

// copyProgress draws a bar on a terminal, and nothing elsewhere.
func copyProgress() stick.Progress {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return func(_, _ uint64) {}
	}
	var bar *progressbar.ProgressBar
	return func(done, all uint64) {
		if bar == nil {
			bar = progressbar.NewOptions64(int64(all)*packet.MaxSize, progressbar.OptionSetWriter(os.Stderr),
				progressbar.OptionShowBytes(true), progressbar.OptionThrottle(200*time.Millisecond), progressbar.OptionClearOnFinish())
		}
		_ = bar.Set64(int64(done) * packet.MaxSize) // a copy goes on without its bar
	}
}
