package formats

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"tidecast/internal/protocol/seal"
)

var wire = flag.String("wire", "", "check: hold the code that writes and reads the wire to its record; record: renew the record")

const wireRecord = "testdata/wire.txt"

// speakers are the folders, with those beneath them, whose encodings can reach another node.
var speakers = []string{"base/packet", "base/site", "host/udp", "protocol"}

// TestTheWireIsAsItsVersionWasRecorded stops a change to any encoding until somebody has said whether
// it is a new version.
func TestTheWireIsAsItsVersionWasRecorded(t *testing.T) {
	if *wire == "" {
		t.Skip("pass -wire check")
	}
	now := append([]string{fmt.Sprint("wire ", seal.Version)}, fingerprints(t, os.DirFS("../../internal"), speakers)...)
	if *wire == "record" {
		must(t, os.WriteFile(wireRecord, []byte(strings.Join(now, "\n")+"\n"), 0o644))
	}
	text, err := os.ReadFile(wireRecord)
	must(t, err)
	if recorded := strings.Split(strings.TrimSpace(string(text)), "\n"); !slices.Equal(now, recorded) {
		t.Errorf("encodings differ from %s, in: %s\n"+
			"Raise seal.Version unless every byte and its meaning are as they were. Then run: go test ./test/formats -run Wire -wire record",
			wireRecord, strings.Join(slices.DeleteFunc(now, func(line string) bool { return slices.Contains(recorded, line) }), ", "))
	}
}

// fingerprints has a line for each package that encodes anything.
func fingerprints(t *testing.T, root fs.FS, folders []string) (lines []string) {
	for _, folder := range folders {
		must(t, fs.WalkDir(root, folder, func(dir string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() || dir == "protocol/store" { // which writes only to disk
				return err
			}
			if parts := codecOf(path.Base(dir), declarations(t, root, dir)); len(parts) > 0 {
				lines = append(lines, fmt.Sprintf("%s %.8x", dir, sha256.Sum256([]byte(strings.Join(parts, "\n")))))
			}
			return nil
		}))
	}
	return lines
}

func declarations(t *testing.T, root fs.FS, dir string) (all []ast.Decl) {
	names, err := fs.Glob(root, dir+"/*.go")
	must(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		source, err := fs.ReadFile(root, name)
		must(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		must(t, err)
		all = append(all, file.Decls...)
	}
	return all
}

// codecOf picks the functions that call binary or wire, and the constants that they name. The packages
// that do nothing but encode count whole.
func codecOf(pkg string, all []ast.Decl) (parts []string) {
	named := map[string]bool{}
	for _, decl := range all {
		words := wordsOf(decl)
		_, function := decl.(*ast.FuncDecl)
		if pkg == "wire" || pkg == "message" || function && (slices.Contains(words, "binary") || slices.Contains(words, "wire")) {
			parts = append(parts, strings.Join(words, " "))
			for _, word := range words {
				named[word] = true
			}
		}
	}
	for _, decl := range all {
		if group, ok := decl.(*ast.GenDecl); ok && group.Tok == token.CONST {
			for place, spec := range group.Specs {
				if slices.ContainsFunc(spec.(*ast.ValueSpec).Names, func(name *ast.Ident) bool { return named[name.Name] }) {
					parts = append(parts, fmt.Sprint(place, wordsOf(spec))) // its place is its iota
				}
			}
		}
	}
	slices.Sort(parts)
	return parts
}

// wordsOf is a declaration without its comments and layout.
func wordsOf(node ast.Node) (words []string) {
	ast.Inspect(node, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			words = append(words, node.Name)
		case *ast.BasicLit:
			words = append(words, node.Value)
		case *ast.BinaryExpr:
			words = append(words, node.Op.String())
		case *ast.UnaryExpr:
			words = append(words, node.Op.String())
		case *ast.AssignStmt:
			words = append(words, node.Tok.String())
		}
		return true
	})
	return words
}

func TestAFingerprintFollowsEncodingsAndNothingElse(t *testing.T) {
	const source = `package p
const (flagA = 1 << iota; flagB)
const patience = 5
func put(b []byte, n uint64) []byte { return binary.AppendUvarint(append(b, flagB), n) }
func wait() int { return patience }`
	of := func(source string) []string {
		return fingerprints(t, fstest.MapFS{"p/p.go": {Data: []byte(source)}}, []string{"p"})
	}
	for _, c := range []struct {
		from, to string
		matters  bool
	}{
		{"AppendUvarint", "BigEndian.AppendUint64", true},
		{"), n)", "), n+1)", true},
		{"; flagB", "; flagNew; flagB", true},
		{"= 5", "= 6", false},
		{"{ return binary", "{\n// A reason.\nreturn binary", false},
	} {
		if differs := !slices.Equal(of(source), of(strings.Replace(source, c.from, c.to, 1))); differs != c.matters {
			t.Errorf("%q to %q: the fingerprint differs: %v", c.from, c.to, differs)
		}
	}
}
