package main

import (
	"archive/zip"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"software.sslmate.com/src/go-pkcs12"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/takcert"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
)

// startCoTOut runs it with a token, beside a node that is down.
func startCoTOut(t *testing.T, address, folder string, flags ...string) (stop func()) {
	cmd := newCoTOutCommand()
	_, port, _ := net.SplitHostPort(address)
	cmd.SetArgs(append(flags, "--node", porttest.Reserve(t), "--port", port, "--state", folder, "--token-file", saveFile(t, "sixteen-letters-")))
	cmd.SetErr(io.Discard)
	stop = bridge.InBackground(t.Context(), func(ctx context.Context) {
		if err := cmd.ExecuteContext(ctx); err != nil {
			t.Error(err)
		}
	})
	for ctx := meshtest.Context(t); ctx.Err() == nil && !t.Failed(); time.Sleep(10 * time.Millisecond) {
		if connection, err := net.Dial("tcp", address); err == nil {
			_ = connection.Close()
			break
		}
	}
	return stop
}

// isServed reports whether a client gets any event for its ping.
func isServed(t *testing.T, address string, secure *tls.Config) bool {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	if _ = connection.SetDeadline(time.Now().Add(2 * time.Minute)); secure != nil {
		connection = tls.Client(connection, secure)
	}
	_, _ = io.WriteString(connection, `<event version="2.0" uid="a-ping" type="t-x-c-t"><point lat="0" lon="0"/></event>`)
	for _, err := range cot.Read(connection) {
		if err == nil {
			return true
		}
	}
	return false
}

// importPackage follows its preferences, as ATAK does.
func importPackage(t *testing.T, folder string) (address string, _ *tls.Config) {
	name := filepath.Join(folder, takcert.PackageName)
	files, err := zip.OpenReader(name)
	if info, _ := os.Stat(name); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("%v, %v", info, err)
	}
	defer func() { _ = files.Close() }()
	read := func(name string) []byte { data, _ := fs.ReadFile(files, path.Base(name)); return data }
	var preferences struct {
		Entries []struct {
			Key   string `xml:"key,attr"`
			Value string `xml:",chardata"`
		} `xml:"preference>entry"`
	}
	err, given := xml.Unmarshal(read("tidecast.pref"), &preferences), map[string]string{}
	for _, entry := range preferences.Entries {
		given[entry.Key] = entry.Value
	}
	key, own, _, badClient := pkcs12.DecodeChain(read(given["certificateLocation0"]), given["clientPassword0"])
	trusted, badTrust := pkcs12.DecodeTrustStore(read(given["caLocation0"]), given["caPassword0"])
	if err := errors.Join(err, badClient, badTrust); err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{ServerName: "127.0.0.1", RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{{Certificate: [][]byte{own.Raw}, PrivateKey: key}}}
	config.RootCAs.AddCert(trusted[0])
	return strings.TrimSuffix(given["connectString0"], ":ssl"), config
}

func TestWithATokenCoTOutServesOnlyTheATAKThatHasItsPackage(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	address, ours, theirs := porttest.Reserve(t), t.TempDir(), t.TempDir()
	for _, folder := range []string{ours, theirs} {
		stop := startCoTOut(t, address, folder)
		served := isServed(t, address, nil)
		if stop(); served {
			t.Fatal("plain TCP is served")
		}
	}
	named, own := importPackage(t, ours)
	_, others := importPackage(t, theirs)
	none, old := own.Clone(), own.Clone()
	others.RootCAs, none.Certificates, old.MaxVersion = own.RootCAs, nil, tls.VersionTLS12

	stop := startCoTOut(t, address, ours)
	for who, config := range map[string]*tls.Config{"its ATAK": own, "its old ATAK": old, "another tablet's": others, "no certificate": none} {
		if got := isServed(t, named, config); got != strings.HasPrefix(who, "its") {
			t.Errorf("after a restart, %s is served: %t", who, got)
		}
	}
	stop()
	defer startCoTOut(t, address, ours, "--lock=false")()
	if !isServed(t, address, nil) {
		t.Error("--lock=false serves no plain TCP")
	}
}
