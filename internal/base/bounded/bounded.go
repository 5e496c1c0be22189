// Package bounded reads files that have a stated limit.
package bounded

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// ReadFile returns a file's content, or refuses one longer than limit bytes without reading the rest.
func ReadFile(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, limit+1))
	if int64(len(content)) > limit {
		size := fmt.Sprint(limit, " bytes")
		if limit%(1<<20) == 0 {
			size = fmt.Sprint(limit>>20, " MiB")
		}
		content, err = nil, fmt.Errorf("%s is larger than the limit of %s", path, size)
	}
	return content, errors.Join(err, file.Close())
}
