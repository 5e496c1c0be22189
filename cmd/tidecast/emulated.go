//go:build !android && !tablet

package main

import (
	"net/netip"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/udp"
	"tidecast/internal/lab/baseline"
	"tidecast/internal/lab/cluster/disk"
	"tidecast/internal/lab/cluster/tether"
)

// addEmulationFlags adds --policy, and the hidden flags with which the cluster command starts its nodes.
func addEmulationFlags(cmd *cobra.Command) (emulate func(*tidecast.Config) error) {
	var air netip.AddrPort
	flags := cmd.Flags()
	policy := flags.String("policy", "", "`name` of a scheduler other than the default")
	flags.TextVar(&air, "air", netip.AddrPort{}, "use the emulated air at this address")
	capacity := flags.Int64("disk-bytes", 0, "the size of the emulated disk")
	journal := flags.Bool("journal-unsynced", false, "note what is not synced, for an emulated power cut")
	drift := flags.Float64("clock-drift", 0, "the share of each second that the emulated clock gains")
	for _, name := range []string{"air", "clock-drift", "disk-bytes", "journal-unsynced"} {
		flags.Lookup(name).Hidden = true
	}
	return func(config *tidecast.Config) (err error) {
		if config.Emulation.Policy, err = baseline.Find(*policy); err != nil || !air.IsValid() {
			return err
		}
		config.Radio = udp.AttachModem(config.Listen, func(socket udp.Sender) udp.Modem { return tether.NewModem(socket, air) })
		config.Emulation.ClockDrift = *drift
		config.Emulation.Disk = func(log vfs.FS) vfs.FS {
			if *journal {
				log = disk.Node(config.Dir).Journal(log)
			}
			if *capacity > 0 {
				log = disk.Node(config.Dir).Limit(log, *capacity)
			}
			return log
		}
		return nil
	}
}
