package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"time"
)

// longestEvent holds an update of 1 MiB in which every byte is escaped.
const longestEvent = 7 << 20

// update is the data of one of the node's Server-Sent Events.
type update struct {
	Seq    uint64 `json:"seq"`
	Cursor string `json:"cursor"`
	Text   string `json:"text"`
}

// follow applies updates until ctx ends or the node refuses for good. It outlasts the node's restarts.
func follow(ctx context.Context, node string, atlas *atlas) error {
	for {
		if err := connect(ctx, node, atlas); err != nil {
			return err
		}
		if !pause(ctx, 250*time.Millisecond) {
			return nil
		}
	}
}

// connect reads one connection. It returns nil where another is worth trying.
func connect(ctx context.Context, node string, atlas *atlas) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node+"/v1/updates?after="+url.QueryEscape(atlas.cursor()), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return refused(response, atlas)
	}
	atlas.connected.Store(true)
	defer atlas.connected.Store(false)
	lines := bufio.NewScanner(response.Body)
	for lines.Buffer(nil, longestEvent); lines.Scan(); {
		if data, found := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); found {
			var u update
			if json.Unmarshal(data, &u) != nil || u.Cursor == "" {
				break // a line cut short, or a notice, which the next request gets as its answer
			}
			atlas.apply(u)
		}
	}
	return nil
}

func refused(response *http.Response, atlas *atlas) error {
	var problem struct{ Kind, Reason string }
	_ = json.NewDecoder(response.Body).Decode(&problem) // without one, the status says enough
	switch {
	case problem.Kind == "branch":
		// The map holds updates that the stream has left behind, and cannot undo them one by one.
		log.Printf("%s; drawing the map again from the start", problem.Reason)
		atlas.clear()
	case problem.Kind == "other_site":
		return fmt.Errorf("%s is another site's map: remove it, or give another --state", atlas.file)
	case response.StatusCode != http.StatusServiceUnavailable:
		return fmt.Errorf("the node answered %s: %s", response.Status, problem.Reason)
	}
	return nil
}
