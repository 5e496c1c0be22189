package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

const (
	// longestEvent holds an update of 1 MiB in which every byte is escaped.
	longestEvent  = 7 << 20
	longestAnswer = 1 << 20
)

// node is the host:port of a node's HTTP API.
type node string

// refusal is the node's answer to a request that it cannot serve as it stands.
type refusal struct {
	status string
	Kind   string `json:"kind"`
	Reason string `json:"reason"`
	Resume string `json:"resume"` // the cursor to go on from
}

func (r *refusal) Error() string { return fmt.Sprintf("the node answered %s: %s", r.status, r.Reason) }

// isGap reports that the node lacks the updates up to Resume.
func (r *refusal) isGap() bool { return r.Kind == "hole" }

// get returns the body of an answer. Any error but a *refusal may pass by itself.
func (n node) get(ctx context.Context, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+string(n)+path, nil)
	if err != nil {
		return nil, &refusal{status: "nothing", Reason: err.Error()}
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode >= http.StatusInternalServerError {
		return nil, fmt.Errorf("the node answered %s", response.Status)
	}
	r := &refusal{status: response.Status}
	_ = json.NewDecoder(io.LimitReader(response.Body, longestAnswer)).Decode(r) // without one, the status says enough
	return nil, r
}

func (n node) subscribe(ctx context.Context, after string) (io.ReadCloser, error) {
	return n.get(ctx, "/v1/updates?after="+url.QueryEscape(after))
}

// eachUpdate reads events until take returns false, or they end.
func eachUpdate(events io.ReadCloser, take func(update) bool) {
	defer func() { _ = events.Close() }()
	lines := bufio.NewScanner(events)
	for lines.Buffer(nil, longestEvent); lines.Scan(); {
		if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); found {
			var u update
			// Anything else is a line cut short, or a notice, which the next request gets as its answer.
			if json.Unmarshal(data, &u) != nil || u.Cursor == "" || !take(u) {
				return
			}
		}
	}
}

// nodeStatus is the part of a node's status that the map uses.
type nodeStatus struct {
	Delivered      uint64  `json:"delivered"`
	Packets        uint64  `json:"packets"`
	PacketsMade    uint64  `json:"packets_made"`
	HistoryMissing uint64  `json:"history_missing"`
	PostWait       float64 `json:"post_wait_s"`
	WaitingFor     struct {
		HoldsUpLive bool `json:"holds_up_live"`
	} `json:"waiting_for"`
	// Stale leaves out history that is still to come, which the map tells of by its gaps.
	Stale *float64 `json:"live_stale_s"`
}

func (n node) status(ctx context.Context) (status nodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, frozenAfter)
	defer cancel()
	body, err := n.get(ctx, "/v1/status")
	if err != nil {
		return status, err
	}
	defer func() { _ = body.Close() }()
	err = json.NewDecoder(io.LimitReader(body, longestAnswer)).Decode(&status)
	return status, err
}
