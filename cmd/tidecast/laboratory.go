//go:build !android && !tablet

package main

import "github.com/spf13/cobra"

func laboratoryCommands() []*cobra.Command {
	return []*cobra.Command{newPlanCommand(), newSimCommand(), newClusterCommand(), newCheckCommand(), newDemoCommand(), newThrottleCommand()}
}
