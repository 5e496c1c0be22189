package client

import (
	"context"
	"net/http"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// Acknowledge returns once the node has synced that its crew has seen an order. It reports whether the post has heard of that.
func (c *Client) Acknowledge(ctx context.Context, order tidecast.Cursor) (isConfirmed bool, _ error) {
	answer, err := askWithin[struct{ Confirmed bool }](ctx, c, savePatience, http.MethodPost, "/v1/orders/"+order.String()+"/ack", nil)
	return answer.Confirmed, err
}

// Receipts asks the post who has an order.
func (c *Client) Receipts(ctx context.Context, order tidecast.Cursor) (tidecast.Receipts, error) {
	return ask[tidecast.Receipts](ctx, c, http.MethodGet, "/v1/orders/"+order.String(), nil)
}

// Acknowledgements is tidecast.Node.Acknowledgements.
func (c *Client) Acknowledgements(ctx context.Context) ([]tidecast.Cursor, error) {
	return ask[[]tidecast.Cursor](ctx, c, http.MethodGet, "/v1/acknowledgements", nil)
}

// Calls lists the calls for help that stand. Only the post answers.
func (c *Client) Calls(ctx context.Context) ([]apiwire.Call, error) {
	return askWithin[[]apiwire.Call](ctx, c, 3*callTime, http.MethodGet, "/v1/calls", nil)
}
