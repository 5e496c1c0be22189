//go:build !android && !tablet

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidecast/internal/lab/record"
)

// makeRunFolder comes before a run, since a folder that will not do is better found then than after it.
func makeRunFolder(out string, inputs ...string) error {
	if err := spareInputs(out, record.Files(), inputs...); err != nil {
		return err
	}
	if err := record.CheckFolder(out); err != nil {
		return err
	}
	return os.MkdirAll(out, 0o755)
}

// spareInputs refuses to write a command's files over those that it reads.
func spareInputs(out string, names []string, inputs ...string) error {
	for _, name := range names {
		written := filepath.Join(out, name)
		if slices.ContainsFunc(inputs, func(input string) bool { return sameFile(written, input) }) {
			return fmt.Errorf("%s would be overwritten: give another --out", written)
		}
	}
	return nil
}
