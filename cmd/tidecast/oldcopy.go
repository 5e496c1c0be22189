package main

import (
	"context"
	"errors"
	"fmt"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
)

// checkUpToDate refuses an old copy of the site's folder, which would give a number to a second tablet. Only a
// running node of the site can show that, and the post best. It returns how many numbers are known to be used, and what that node has of call signs.
func checkUpToDate(ctx context.Context, office enrol.Office, node *client.Client) (used int, changes site.Changes, err error) {
	status, err := node.Status(ctx)
	if errors.Is(err, client.ErrUnreachable) && !errors.Is(err, client.ErrBusy) {
		return 0, changes, context.Cause(ctx)
	}
	var known []tidecast.Member
	if err == nil {
		known, err = node.Members(ctx)
	}
	if err != nil {
		return 0, changes, fmt.Errorf("asking the node which numbers are taken: %w", err)
	}
	authority, err := office.Authority() // read last, so that an add beside this one is in it
	if err != nil || status.Site != fmt.Sprintf("%x", authority.Site()) {
		return 0, changes, err
	}
	if lacked := lackedMember(authority, known); lacked != "" {
		return 0, changes, fmt.Errorf("%s is an old copy: it lacks %s, which %s knows of; use the folder that enrolled it", office, lacked, status.Name)
	}
	for _, m := range known {
		// The new roster would strike it off and leave it in the mesh, on none of the post's lists.
		if m.Listed && !m.Revoked && authority.Revoked(site.ID(m.Number)) {
			return 0, changes, fmt.Errorf("%s has not been told that %q is revoked: first run `tidecast site revoke %q` again", status.Name, m.Name, site.Show(m.CallSign, m.Name))
		}
		used = max(used, int(m.Number)+1)
	}
	if status.Term > 0 {
		changes, err = changesAt(ctx, node)
	}
	return used, changes, err
}

// lackedMember names one whom an up-to-date copy would have, if there is one.
func lackedMember(authority *site.Authority, known []tidecast.Member) string {
	own := map[uint32]site.Member{}
	for _, m := range authority.Members() {
		own[uint32(m.ID)] = m
	}
	// Once a stray copy's tablets are revoked, its numbers beyond this copy's show nothing newer.
	strayRevoked := false
	for _, m := range known {
		twin, taken := own[m.Number]
		strayRevoked = strayRevoked || m.Revoked && taken && m.Key != nil && !twin.SignKey.Equal(m.Key)
	}
	for _, m := range known {
		beyond := int(m.Number) >= authority.Numbers()
		switch {
		case m.Listed && !m.Revoked && !own[m.Number].SignKey.Equal(m.Key):
			return fmt.Sprintf("%q", m.Name)
		case beyond && (!m.Revoked || !strayRevoked):
			return fmt.Sprint("member number ", m.Number)
		}
	}
	return ""
}
