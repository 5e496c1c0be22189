// Package anydisk lets a test's nodes accept updates where its temporary folders are in memory. Importing it is enough.
package anydisk

import (
	"os"

	"tidecast/internal/base/vfs"
)

// Setting does the same for a process that does not inherit the test's environment.
const Setting = vfs.InMemoryVariable + "=1"

func init() { _ = os.Setenv(vfs.InMemoryVariable, "1") } // the name is sound
