package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger/election"
)

// livePatience is how long a node that has only just linked is given to hear the post.
const livePatience = 5 * time.Second

func siteRevoke(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Shut a tablet, a spare or a post out for good, through any running node",
		Example: `  tidecast site revoke "Boat 5"`,
		Args:    arguments(1, 1),
	}
	return asClient(cmd, func(node *client.Client, args []string) error {
		member, authority, err := office.Revoke(args[0])
		if err != nil {
			return err
		}
		r := &revoker{cmd: cmd, office: *office, authority: authority, node: node, suspect: member.ID, mayBePost: office.MayBePost(member)}
		if r.mayBePost && authority.SharedKey() != nil {
			err = r.retireSharedKey() // first, since revoking the node itself ends its links
		}
		if err == nil {
			err = r.revoke(member.ID, member.SignKey)
		}
		if err != nil {
			return fmt.Errorf("%q is off the roster, but the mesh has not been told; run this again with a node in reach: %w", member.Name, err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Revoked %s. The node is telling the mesh.\n", member.Name)
		if r.unsure && r.mayBePost {
			notice(cmd, "the node hears no working post, so it cannot tell whether %s has become one. "+
				"Run this again once it does: until then, a promotion of %[1]s among tablets that have not heard would stand", member.Name)
		}
		return nil
	})
}

func siteUpgrade(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Give the post and each spare of an older site a key of its own, through any running node",
		Args:  arguments(0, 0),
	}
	return asClient(cmd, func(node *client.Client, _ []string) error {
		authority, err := office.Authority()
		if err != nil {
			return err
		}
		if authority.SharedKey() == nil {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "The post and each spare already have keys of their own.")
			return err
		}
		r := &revoker{cmd: cmd, office: *office, authority: authority, node: node, suspect: site.Nobody, mayBePost: true}
		if err := r.retireSharedKey(); err != nil || !r.unsure {
			return err
		}
		return errors.New("the upgrade is unfinished, since the node hears no working post; run this again once it does")
	})
}

// revoker ends keys through one running node.
type revoker struct {
	cmd       *cobra.Command
	office    enrol.Office
	authority *site.Authority
	node      *client.Client
	suspect   site.ID // the member being revoked
	mayBePost bool
	unsure    bool // the node could not say which terms must stand, so all do
}

// tenure asks which of a key's terms the mesh follows. A node that is cut off may have missed a
// promotion, and to void that would undo every update since.
func (r *revoker) tenure(ctx context.Context, key ed25519.PublicKey) (tidecast.Tenure, error) {
	for start := time.Now(); ; time.Sleep(livePatience / 50) {
		tenure, err := r.node.Tenure(ctx, key)
		if err != nil || tenure.Live || tenure.Post != nil && site.ID(*tenure.Post) == r.suspect {
			return tenure, err
		}
		if r.unsure || !r.mayBePost || time.Since(start) > livePatience {
			r.unsure, tenure.LastTerm = true, site.AnyTerm
			return tenure, nil
		}
	}
}

func (r *revoker) revoke(id site.ID, key ed25519.PublicKey) error {
	tenure, err := r.tenure(r.cmd.Context(), key)
	if err != nil {
		return err
	}
	if id == site.PostID || id == site.Nobody {
		tenure.LastTerm = max(tenure.LastTerm, election.FirstTenure)
	}
	return r.node.Revoke(r.cmd.Context(), r.authority.Sign(site.Revocation{ID: id, Key: key, LastTerm: tenure.LastTerm}))
}

// retireSharedKey appoints the members that are known to hold it, and then revokes it. Their
// appointments reach them through the mesh, so no file has to be carried.
func (r *revoker) retireSharedKey() error {
	tenure, err := r.tenure(r.cmd.Context(), r.authority.SharedKey())
	if err != nil {
		return err
	}
	spares := r.office.Posts(r.authority)
	posts := slices.DeleteFunc(r.authority.Roster(), func(m site.Member) bool {
		acting := tenure.Post != nil && site.ID(*tenure.Post) == m.ID
		return m.ID != site.PostID && !acting && !slices.ContainsFunc(spares, func(spare site.Member) bool { return spare.ID == m.ID })
	})
	if err := r.office.Appoint(posts); err != nil {
		return err
	}
	var names []string
	for _, post := range posts {
		if err := r.node.Appoint(r.cmd.Context(), r.authority.Appoint(post)); err != nil {
			return err
		}
		names = append(names, post.Name)
	}
	if err := r.revoke(site.Nobody, r.authority.SharedKey()); err != nil {
		return err
	}
	_, err = fmt.Fprintf(r.cmd.OutOrStdout(), "The shared post key is retired. These now sign with keys of their own: %s.\n"+
		"Any other spare needs `tidecast site spare` again. If one took over out of reach, `tidecast status` will say so once it is heard of.\n", strings.Join(names, ", "))
	return err
}
