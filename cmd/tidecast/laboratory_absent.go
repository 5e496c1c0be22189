//go:build android || tablet

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidecast"
)

// laboratoryCommands only say where to find the real ones, since the tablets' builds have no laboratory.
func laboratoryCommands() (commands []*cobra.Command) {
	for _, name := range []string{"plan", "sim", "cluster", "check", "demo", "throttle"} {
		commands = append(commands, &cobra.Command{
			Use: name, Short: "Not in the build for tablets", Hidden: true, DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error {
				return fmt.Errorf("%s is not in the build for tablets; run it with the full build for Linux", name)
			},
		})
	}
	return commands
}

func addEmulationFlags(*cobra.Command) (emulate func(*tidecast.Config) error) {
	return func(*tidecast.Config) error { return nil }
}
