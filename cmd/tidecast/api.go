package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
	"tidecast/internal/api/httpapi"
)

// asClient gives a command the flags that name a node, and has it run with a client of that node.
func asClient(cmd *cobra.Command, run func(node *client.Client, args []string) error) *cobra.Command {
	typed := cmd.Flags().String("node", cmp.Or(os.Getenv("TIDECAST_NODE"), httpapi.DefaultAddress),
		"the node's HTTP `host[:port]`, or set $TIDECAST_NODE")
	readToken := addTokenFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		address, err := nodeAddress(*typed)
		if err != nil {
			return err
		}
		token, err := readToken()
		if err != nil {
			return err
		}
		return run(client.New(address, token), args)
	}
	return cmd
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
			saved, err := readTokenFile(*path)
			if token = trimSaved(saved); token == "" {
				return "", cmp.Or(err, fmt.Errorf("the token file %s is empty", *path))
			}
		}
		return token, httpapi.CheckToken(token)
	}
}

// maxTokenFile is in bytes. It is less than a node takes in a request's headers.
const maxTokenFile = 4096

func readTokenFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	saved, err := io.ReadAll(io.LimitReader(file, maxTokenFile+1))
	if len(saved) > maxTokenFile {
		saved, err = nil, fmt.Errorf("the token file %s is longer than the limit of %d bytes", path, maxTokenFile)
	}
	return saved, errors.Join(err, file.Close())
}

// trimSaved removes what editors put around a one-line file.
func trimSaved(saved []byte) string {
	return strings.TrimSpace(strings.TrimPrefix(string(saved), "\ufeff"))
}
