package client

import (
	"context"
	"net/http"
	"strconv"

	"tidecast"
)

// SetMinRate is tidecast.Node.SetMinRate.
func (c *Client) SetMinRate(ctx context.Context, packetsPerSecond float64) (status tidecast.Status, err error) {
	err = c.await(ctx, http.MethodPost, "/v1/min-rate?pps="+strconv.FormatFloat(packetsPerSecond, 'f', -1, 64), nil, &status)
	return status, err
}

// ResetMinRate is tidecast.Node.ResetMinRate.
func (c *Client) ResetMinRate(ctx context.Context) (status tidecast.Status, err error) {
	err = c.await(ctx, http.MethodDelete, "/v1/min-rate", nil, &status)
	return status, err
}
