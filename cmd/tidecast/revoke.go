package main

import (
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
)

const (
	// livePatience is how long a node that has only just linked is given to hear the post.
	livePatience = 5 * time.Second
	// answerPatience is how long a post that the node hears is given to answer a revocation.
	answerPatience = 15 * time.Second
)

func siteRevoke(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Shut a tablet, a spare or a post out for good",
		Long: "Any running node can spread the word. But what that node knows decides which of a post's or spare's updates stay in\n" +
			"the stream, so run this at the post that you trust.\n\n" +
			"NAME is the one that it was enrolled under. If that is another's call sign, put it in brackets, as `tidecast status` does.",
		Example: "  tidecast site revoke 'Boat 5'\n  tidecast site revoke 'Boat 5 [Spare 2]'",
		Args:    arguments(1, 1),
	}
	sure := cmd.Flags().Bool("sure", false, "withhold all of its updates that the node has not heard of, even if the node is out of touch")
	return asClientOfOne(cmd, func(node *client.Client, args []string) error {
		status, err := node.Status(cmd.Context())
		var known []tidecast.Member
		if err == nil {
			known, err = node.Members(cmd.Context())
		}
		if err != nil {
			return fmt.Errorf("%q is NOT revoked, since the mesh has not been told; run this again with a node in reach: %w", args[0], err)
		}
		name, err := nameToRevoke(cmd, *office, node, known, args[0])
		if err != nil {
			return fmt.Errorf("nobody is revoked: %w", err)
		} else if site.SameName(status.Name, name) {
			return fmt.Errorf("that node is %s itself, whose word on its own updates cannot be trusted: name another with --node", status.Name)
		}
		var appointed []ed25519.PublicKey
		for _, m := range known {
			if m.Appointed {
				appointed = append(appointed, m.Key)
			}
		}
		member, authority, err := office.RevokeUnder(status.Post, name, appointed...)
		if err != nil {
			return err
		}
		r := &revoker{cmd: cmd, office: *office, authority: authority, node: node, sure: *sure}
		if office.MayBePost(member) {
			r.patientUntil = time.Now().Add(livePatience)
		}
		return r.revokeMember(member, known)
	})
}

// nameToRevoke gives the enrolled name. Revoking is for good, so it guesses nothing.
func nameToRevoke(cmd *cobra.Command, office enrol.Office, node *client.Client, known []tidecast.Member, typed string) (string, error) {
	authority, err := office.Authority()
	if err != nil {
		return "", err
	}
	name, isShown := site.CutShown(typed, func(name string) bool { _, err := authority.Find(name); return err == nil })
	if isShown {
		return name, nil
	}
	// A lost post or spare must be revoked just when no post can be heard, so that is no cause to refuse its name.
	member, err := authority.Find(typed)
	isTablet := err == nil && member.ID != site.PostID &&
		!slices.ContainsFunc(office.Posts(authority), func(m site.Member) bool { return m.ID == member.ID }) &&
		!slices.ContainsFunc(known, func(m tidecast.Member) bool { return m.Appointed && m.Key.Equal(member.SignKey) })
	asker := revoker{cmd: cmd, node: node}
	if isTablet {
		asker.patientUntil = time.Now().Add(livePatience)
	}
	tenure, err := asker.tenure(authority.Members()[0].SignKey) // any key will do
	if err != nil {
		return "", err
	}
	var changes site.Changes
	if tenure.Post != nil { // it has a state
		changes, err = changesAt(cmd.Context(), node)
	}
	if err == nil && isTablet && !tenure.Informed && !changes.HasCallSigns() {
		err = errors.New("the node is out of touch, so it cannot tell whether another tablet has taken that name as its call sign")
	}
	if err != nil {
		return "", fmt.Errorf("%w. For the tablet that was enrolled under that name, write %q", err, site.Exactly(typed))
	}
	changes.Unsure = changes.Unsure || !tenure.Informed
	return site.DirectoryOf(authority.Members(), changes).AsEnrolled(typed)
}

func siteUpgrade(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Give the post and each spare of an older site a key of its own, through any running node",
		Args:  arguments(0, 0),
	}
	return asClientOfOne(cmd, func(node *client.Client, _ []string) error {
		authority, err := office.Authority()
		if err != nil {
			return err
		}
		if authority.SharedKey() == nil {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "The post and each spare already have keys of their own.")
			return err
		}
		r := &revoker{cmd: cmd, office: *office, authority: authority, node: node, patientUntil: time.Now().Add(livePatience)}
		tenure, err := r.tenure(authority.SharedKey())
		if err == nil {
			err = r.retireSharedKey(tenure)
		}
		if err != nil || !r.unsure {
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
	// patientUntil is how long the node may take to hear the post.
	patientUntil time.Time
	endsThePost  bool // the member is the one whose term the node is in
	sure         bool // the operator knows that what the node has missed is not to be trusted
	unsure       bool // the node could not say which terms must stand
}

func (r *revoker) revokeMember(member site.Member, known []tidecast.Member) error {
	tenure, err := r.tenure(member.SignKey) // first, since retiring the shared key restarts the post's term
	r.endsThePost = tenure.Post != nil && site.ID(*tenure.Post) == member.ID
	// Another copy of the site's folder may have given any member the shared key.
	if shared := r.authority.SharedKey(); err == nil && shared != nil {
		var sharedTenure tidecast.Tenure
		if sharedTenure, err = r.tenure(shared); err == nil && !sharedTenure.Settled {
			// Only the loss of a post or spare is worth undoing a restart of the post that this node has missed.
			sharedTenure.Informed = sharedTenure.Live || sharedTenure.Informed && r.office.MayBePost(member)
			err = r.retireSharedKey(sharedTenure)
		}
	}
	var status tidecast.Status
	if err == nil {
		status, err = r.node.Status(r.cmd.Context())
	}
	if err == nil {
		err = r.revoke(member, tenure)
	}
	if err != nil {
		return fmt.Errorf("%q is off the roster, but the mesh has not been told; run this again with a node in reach: %w", member.Name, err)
	}
	hasRoster, answer := slices.ContainsFunc(known, func(m tidecast.Member) bool { return m.Listed }), tenure
	if !hasRoster {
		answer = r.postsAnswer(member.SignKey)
	}
	isNamesake := func(other tidecast.Member) bool {
		return !other.Revoked && site.SameName(other.Name, member.Name) && !other.Key.Equal(member.SignKey)
	}
	if answer.Namesake || slices.ContainsFunc(known, isNamesake) {
		return fmt.Errorf("the node knows another %q, which is NOT revoked, since another copy of %s enrolled it; to shut that one out, run this with that copy",
			member.Name, enrol.AuthorityFile)
	}
	if slices.ContainsFunc(status.Links, func(l tidecast.LinkStatus) bool { return !site.SameName(l.Peer, member.Name) }) {
		fmt.Fprintf(r.cmd.OutOrStdout(), "Revoked %s. The node is telling the mesh.\n", member.Name)
		if !tenure.Live {
			notice(r.cmd, "the node hears no working post, so its neighbours may be cut off or revoked too. If in doubt, run this again through a node that is in the mesh")
		}
	} else {
		fmt.Fprintf(r.cmd.OutOrStdout(), "Revoked %s at this node.\n", member.Name)
		notice(r.cmd, "the node has no link to another member, so nobody has been told, and %s is not shut out yet. "+
			"If this node has been revoked itself, it will never get one. Run this again through a node that is in the mesh", member.Name)
	}
	if r.office.MayBePost(member) && slices.ContainsFunc(known, func(m tidecast.Member) bool { return int(m.Number) >= r.authority.Numbers() }) {
		notice(r.cmd, "the node has heard of more members than this copy of %s has enrolled, and may now stop waiting for them. "+
			"Run this again with the newest copy, or bring those tablets into reach before you export or wipe anything", enrol.AuthorityFile)
	}
	isLinked := slices.ContainsFunc(known, func(m tidecast.Member) bool { return !m.Revoked && m.Key.Equal(member.SignKey) })
	if !hasRoster && !answer.Checked && !isLinked && !tenure.Settled {
		notice(r.cmd, "this node has no roster and no answer from the post, so it cannot tell whether this copy of %s enrolled %s. If there are other copies, run this again at the post",
			enrol.AuthorityFile, member.Name)
	}
	if r.unsure {
		notice(r.cmd, "the node hears no working post, so it cannot tell which of %s's terms the site has followed. "+
			"Run this again once it does: until then, a promotion of %[1]s among tablets that have not heard would stand. "+
			"If %[1]s is stolen, run this again now with --sure: all that the node has missed is then withheld until `tidecast republish`", member.Name)
	} else if !tenure.Live && !tenure.Settled && r.office.MayBePost(member) {
		notice(r.cmd, "the node hears no working post. If %s has been the post without its knowledge, what it accepted then is withheld, "+
			"and `tidecast status` will say so", member.Name)
	}
	return nil
}

// postsAnswer waits for the post to check a revocation, for as long as the node hears one. The revocation stands whatever comes of it.
func (r *revoker) postsAnswer(key ed25519.PublicKey) tidecast.Tenure {
	for end := time.Now().Add(answerPatience); ; time.Sleep(livePatience / 250) {
		tenure, err := r.node.Tenure(r.cmd.Context(), key)
		if err != nil || tenure.Checked || !tenure.Live || time.Now().After(end) {
			return tenure
		}
	}
}

// tenure asks which of a key's terms the mesh follows.
func (r *revoker) tenure(key ed25519.PublicKey) (tidecast.Tenure, error) {
	for ; ; time.Sleep(livePatience / 50) {
		tenure, err := r.node.Tenure(r.cmd.Context(), key)
		if err != nil || tenure.Informed || time.Now().After(r.patientUntil) {
			return tenure, err
		}
	}
}

// revoke ends every term of a key that the node does not know. But a node that is cut off may have missed the
// restart of a post, and to end that term would take every update since out of the stream.
func (r *revoker) revoke(member site.Member, tenure tidecast.Tenure) error {
	mayHaveLed := len(tenure.Known) > 0 || tenure.Post == nil || member.ID == site.PostID || member.ID == site.Nobody
	unsure := mayHaveLed && !tenure.Informed && !r.sure
	r.unsure = r.unsure || unsure && !tenure.Settled
	// To say it again could only end more terms, for want of facts that the first node had.
	revocation := site.Revocation{
		ID: member.ID, Name: member.Name, Key: member.SignKey, Known: tenure.Known, Rulings: tenure.Rulings, Cutoff: tenure.Cutoff, Unsure: unsure || tenure.Settled,
		Final: member.ID != site.Nobody || r.endsThePost, // otherwise a trusted post is at work under the shared key
	}
	statements := r.authority.SignAll(revocation)
	// An inventory leaves little room for other facts, so the first is not made by a node that may have missed many.
	if tenure.Facts != nil && (!unsure || tenure.Settled) {
		statements = append(statements, r.authority.SignInventory(site.Inventory{Key: member.SignKey, Facts: tenure.Facts})...)
	}
	for _, statement := range statements {
		if err := r.node.Revoke(r.cmd.Context(), statement); err != nil {
			return err
		}
	}
	return nil
}

// retireSharedKey appoints the members that are known to hold it, and then revokes it. Their
// appointments reach them through the mesh, so no file has to be carried.
func (r *revoker) retireSharedKey(tenure tidecast.Tenure) error {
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
	if err := r.revoke(site.Member{ID: site.Nobody, SignKey: r.authority.SharedKey()}, tenure); err != nil {
		return err
	}
	_, err := fmt.Fprintf(r.cmd.OutOrStdout(), "The shared post key is retired. These now sign with keys of their own: %s.\n"+
		"Any other spare needs `tidecast site spare` again. If one took over out of reach, `tidecast status` will say so once it is heard of.\n", strings.Join(names, ", "))
	return err
}
