//go:build !linux || android

package logtail

import "os"

// bornAt is not known here. Android before 11 ends a program that asks.
func bornAt(*os.File) (unixNanos int64) { return 0 }
