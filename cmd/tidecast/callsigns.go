package main

import (
	"context"
	"fmt"
	"strings"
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

// checkMeansOnly refuses a name that is, or may be, the call sign of another member than the one that was enrolled under it.
func checkMeansOnly(typed string, members []site.Member, changes site.Changes) error {
	var meant []string
	isGiven, isOthers := false, false
	for _, m := range members {
		isEnrolled, isCalled := site.AddressKey(m.Name) == site.AddressKey(typed), site.AddressKey(changes.CallSign(m.Name)) == site.AddressKey(typed)
		if isGiven, isOthers = isGiven || isCalled, isOthers || isCalled && !isEnrolled; isEnrolled || isCalled {
			meant = append(meant, fmt.Sprintf("%q", strings.TrimSuffix(changes.Show(m.Name), " "+site.Exactly(m.Name))+" "+site.Exactly(m.Name)))
		}
	}
	switch {
	case isOthers:
		return fmt.Errorf("%q is a call sign, and those pass from tablet to tablet. Add the enrolled name in brackets: %s", typed, strings.Join(meant, " or "))
	case !isGiven && changes.IsCallSign(typed):
		return fmt.Errorf("%q is the call sign of a tablet that this copy of the site lacks. For the one that was enrolled under that name, write %q", typed, site.Exactly(typed))
	case changes.Unsure && changes.HasCallSigns() && len(meant) > 0:
		return fmt.Errorf("the node may have missed a change of call sign. For the tablet that was enrolled under that name, write %q", site.Exactly(typed))
	}
	return nil
}
