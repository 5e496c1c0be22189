// Package build names the build of the running program.
package build

import "runtime/debug"

// release is set by packaging/build.
var release string

// Version is the release's version, or in any other build what Go recorded of this module.
func Version() string {
	info, ok := debug.ReadBuildInfo()
	if release != "" || !ok {
		return release
	}
	for _, module := range info.Deps {
		if module.Path == "tidecast" { // a program that embeds a node
			return module.Version
		}
	}
	return info.Main.Version
}
