package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
)

// changesPatience is how long a node is given to read its state.
const changesPatience = 30 * time.Second

// changesAt has the call signs, teams, duties and roles in any node's state. It waits until the node has read that.
func changesAt(ctx context.Context, node *client.Client) (changes site.Changes, _ error) {
	ctx, cancel := context.WithTimeout(ctx, changesPatience)
	defer cancel()
	state, err := node.State(ctx, site.RosterPrefix)
	if err != nil {
		return changes, fmt.Errorf("the node has not read the crews' call signs: %w", err)
	}
	for _, u := range state.Values {
		changes.Set(u.Subject, string(u.Body))
	}
	changes.Unsure = state.Partial
	return changes, nil
}

// checkNoCallSign keeps a new tablet from a name under which its orders would go to another.
func checkNoCallSign(names []string, changes site.Changes) error {
	if at := slices.IndexFunc(names, changes.IsCallSign); at >= 0 {
		return fmt.Errorf("%q has been given to another tablet as its call sign. Enrol this one under another name, and `tidecast crew` can then move the call sign", names[at])
	}
	return nil
}
