package main

import (
	"github.com/spf13/cobra"

	"tidecast"
)

// The tablets' build has no laboratory.

func laboratoryCommands() []*cobra.Command { return nil }

func addEmulationFlags(*cobra.Command) (emulate func(*tidecast.Config) error) {
	return func(*tidecast.Config) error { return nil }
}
