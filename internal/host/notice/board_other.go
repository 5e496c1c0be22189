//go:build !linux

package notice

import (
	"errors"
	"os"
)

// Post needs Linux's locks.
func Post(*os.File, Notice) error { return errors.ErrUnsupported }

// Read finds no notice.
func Read(string) Notice { return Notice{} }
