// Package checkout names the code that is being measured, so that a figure can say what it belongs to.
package checkout

import (
	"context"
	"os/exec"
	"strings"
)

// Name describes the checkout around the working directory, as in "commit 4e9d1bb7".
// Pages and results do not count as changes, since measuring rewrites them.
func Name(ctx context.Context) string {
	commit, err := exec.CommandContext(ctx, "git", "rev-parse", "--short=8", "HEAD").Output()
	if err != nil {
		return "an unknown commit"
	}
	name := "commit " + strings.TrimSpace(string(commit))
	changes, err := exec.CommandContext(ctx, "git", "status", "--porcelain", "--", ":/*.go", ":/go.mod", ":/scenarios", ":/bench/sites").Output()
	if err != nil || len(changes) > 0 {
		return name + " with local changes"
	}
	return name
}
