package main

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/base/bounded"
)

// asClient gives a command the flags that name a node, and has it run with a client of that node. Of several, it gets the post.
func asClient(cmd *cobra.Command, run func(node *client.Client, args []string) error) *cobra.Command {
	return asClientOfAll(cmd, func(nodes client.Nodes, args []string) error {
		node, err := nodes.Best(cmd.Context())
		if err != nil {
			return err
		}
		return run(node, args)
	})
}

// asClientOfOne is asClient for a command that must not guess which node is meant.
func asClientOfOne(cmd *cobra.Command, run func(node *client.Client, args []string) error) *cobra.Command {
	asClientOfAll(cmd, func(nodes client.Nodes, args []string) error {
		if len(nodes) > 1 {
			return fmt.Errorf("%s acts on one node: name it with --node", cmd.Name())
		}
		return run(nodes[0], args)
	})
	cmd.Flags().Lookup("node").Usage = "the node's HTTP `host[:port]`; or set $TIDECAST_NODE"
	return cmd
}

// asClientOfAll is asClient for a command that outlasts a node.
func asClientOfAll(cmd *cobra.Command, run func(nodes client.Nodes, args []string) error) *cobra.Command {
	typed := cmd.Flags().String("node", cmp.Or(os.Getenv("TIDECAST_NODE"), httpapi.DefaultAddress),
		"the node's HTTP `host[:port]`, or the post's and its spares' with commas between; or set $TIDECAST_NODE")
	readToken := addTokenFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		addresses, err := nodeAddresses(*typed)
		if err != nil {
			return err
		}
		token, err := readToken()
		if err != nil {
			return err
		}
		var nodes client.Nodes
		for _, address := range addresses {
			nodes = append(nodes, client.New(address, token))
		}
		return run(nodes, args)
	}
	return cmd
}

// nodeAddresses reads a list. Only an empty list means the default node: a stray comma does not.
func nodeAddresses(list string) (addresses []string, _ error) {
	for typed := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		address, err := nodeAddress(typed)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if addresses == nil {
		return []string{httpapi.DefaultAddress}, nil
	}
	return addresses, nil
}

// nodeAddress completes a host, a :port or an http:// address to host:port.
func nodeAddress(typed string) (string, error) {
	host, port, _ := net.SplitHostPort(httpapi.DefaultAddress)
	given, err := url.Parse("http://" + strings.TrimPrefix(strings.TrimSpace(typed), "http://"))
	if err == nil {
		host, port = cmp.Or(given.Hostname(), host), cmp.Or(given.Port(), port)
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || len(given.Path) > 1 || strings.Trim(host, "0123456789") == "" {
		return "", fmt.Errorf("--node %q is not a host[:port], such as %s", typed, httpapi.DefaultAddress)
	}
	return net.JoinHostPort(host, port), nil
}

func addTokenFlag(cmd *cobra.Command) (read func() (string, error)) {
	path := cmd.Flags().String("token-file", "", "read the HTTP API's token from this `file`, or set $TIDECAST_TOKEN")
	return func() (string, error) {
		token := strings.TrimSpace(os.Getenv("TIDECAST_TOKEN"))
		if *path != "" {
			saved, err := bounded.ReadFile(*path, maxTokenFile)
			if token = trimSaved(saved); token == "" {
				return "", cmp.Or(err, fmt.Errorf("the token file %s is empty", *path))
			}
		}
		return token, httpapi.CheckToken(token)
	}
}

// maxTokenFile is in bytes. It is less than a node takes in a request's headers.
const maxTokenFile = 4096

// trimSaved removes what editors put around a one-line file.
func trimSaved(saved []byte) string {
	return strings.TrimSpace(strings.TrimPrefix(string(saved), "\ufeff"))
}
