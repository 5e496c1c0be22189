package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/host/enrol"
)

// promoteTries is how many callers can promote a node at once, each using up the challenge of the rest.
const promoteTries = 32

// Promote gives the operator's word that a spare, or a post which lost its log, may resume.
func (c *Client) Promote(ctx context.Context) error { return c.PromoteWithKeys(ctx, "") }

// PromoteWithKeys is Promote where the node's keys are not at the path by which the node knows them.
func (c *Client) PromoteWithKeys(ctx context.Context, folder string) error {
	return c.command(ctx, "/v1/promote", folder)
}

// ForgetKeys is tidecast.Node.ForgetKeys. It needs what PromoteWithKeys does.
func (c *Client) ForgetKeys(ctx context.Context, folder string) error {
	return c.command(ctx, "/v1/promote?forget_keys=true", folder)
}

// command answers the node's challenge, if it sets one. It then waits for as long as the node takes, which may have to copy and to save.
func (c *Client) command(ctx context.Context, path, folder string) error {
	var answered string
	var refusal error
	for range promoteTries {
		var challenge apiwire.Challenge
		if err := c.ask(ctx, http.MethodGet, "/v1/challenge", nil, &challenge); err != nil {
			return err
		}
		if refusal != nil && challenge.Text == answered {
			break // nobody used it up, so that was not the cause
		}
		if answered, refusal = challenge.Text, c.prove(ctx, challenge, path, folder); !errors.As(refusal, new(forbiddenError)) {
			break // the node may have acted on it, and a promotion that is repeated counts as a later one
		}
	}
	return refusal
}

func (c *Client) prove(ctx context.Context, challenge apiwire.Challenge, path, folder string) error {
	prover := New(c.address(), c.token)
	if challenge.Text != "" {
		identity, err := enrol.Load(cmp.Or(folder, challenge.Folder))
		if err != nil {
			return fmt.Errorf("a node with no token takes this only from a user who can read its folder; use sudo, or name a copy with --dir: %w", err)
		}
		prover.proof = identity.Proof(challenge.Text)
	}
	return prover.await(ctx, http.MethodPost, path, nil, new(tidecast.Status))
}

// Tenure asks which terms a key has opened.
func (c *Client) Tenure(ctx context.Context, key ed25519.PublicKey) (tenure tidecast.Tenure, err error) {
	err = c.ask(ctx, http.MethodGet, fmt.Sprintf("/v1/terms/%x", key), nil, &tenure)
	return tenure, err
}

// Holder is tidecast.Node.Holder.
func (c *Client) Holder(ctx context.Context, of tidecast.Cursor, remembered ed25519.PublicKey) (holder tidecast.Holder, err error) {
	query := url.Values{"cursor": {of.String()}}
	if remembered != nil {
		query.Set("key", fmt.Sprintf("%x", remembered))
	}
	err = c.ask(ctx, http.MethodGet, "/v1/holder?"+query.Encode(), nil, &holder)
	return holder, err
}

// Appoint hands the node an appointment that the site's key has signed, to spread through the mesh.
func (c *Client) Appoint(ctx context.Context, signed []byte) error {
	return c.ask(ctx, http.MethodPost, "/v1/appoint", signed, new(tidecast.Status))
}

// Members asks whom the node knows of.
func (c *Client) Members(ctx context.Context) (members []tidecast.Member, err error) {
	err = c.ask(ctx, http.MethodGet, "/v1/members", nil, &members)
	return members, err
}

// Republish is tidecast.Node.Republish. It needs what PromoteWithKeys does.
func (c *Client) Republish(ctx context.Context, name string, dismiss bool, folder string) error {
	return c.command(ctx, fmt.Sprintf("/v1/republish?post=%s&dismiss=%t", url.QueryEscape(name), dismiss), folder)
}
