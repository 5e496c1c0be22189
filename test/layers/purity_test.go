package layers

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const internal = "tidecast/internal/"

var (
	forbiddenImport = regexp.MustCompile(`^(net|os|log|io/ioutil|crypto/rand|golang\.org/x/(net|sys/unix|sync))(/|$)|^math/rand$`)

	// forbiddenName matches what is out of bounds in packages that are otherwise fine.
	forbiddenName = regexp.MustCompile(`^(` +
		`time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)` +
		`|fmt\.Print.*` +
		`|math/rand/v2\.(N|Int.*|Uint.*|.*Float\d+|Perm|Shuffle)` +
		`|syscall\.[A-Z][a-z].*` +
		`|` + internal + `base/site\.(Load|Office|SaveRoster)` +
		`)$`)

	// allowedOfCoT is all that the core may name of base/cot, whose parsers otherwise read the clock.
	allowedOfCoT = []string{"ParseAt", "Event", "Alarm", "Cancel", "DeleteType"}

	// seams also hold the real world's side of their interfaces, so they are not followed.
	seams = []string{"base/site", "base/vfs", "base/cot"}
)

func isForbidden(imported, name string) bool {
	return forbiddenName.MatchString(imported+"."+name) || imported == internal+"base/cot" && !slices.Contains(allowedOfCoT, name)
}

// inspect returns the ways in which a file leaves the seams, and the internal packages that it imports.
func inspect(t *testing.T, name string, source any) (faults, imports []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, 0)
	if err != nil {
		t.Fatal(err)
	}
	fault := func(at ast.Node, what string) {
		faults = append(faults, fmt.Sprintf("%s: %s", files.Position(at.Pos()), what))
	}
	packages := map[string]string{}
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		local := path.Base(strings.TrimSuffix(imported, "/v2"))
		if spec.Name != nil {
			local = spec.Name.Name
		}
		packages[local] = imported
		if forbiddenImport.MatchString(imported) {
			fault(spec, "imports "+imported)
		}
		if own, ok := strings.CutPrefix(imported, internal); ok {
			imports = append(imports, own)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			fault(node, "starts a goroutine")
		case *ast.SelectorExpr:
			if left, ok := node.X.(*ast.Ident); ok && isForbidden(packages[left.Name], node.Sel.Name) {
				fault(node, "uses "+left.Name+"."+node.Sel.Name)
			}
		}
		return true
	})
	return faults, imports
}

func TestCoreAndAllItImportsDoNoIO(t *testing.T) {
	queue := []string{"protocol/core"}
	for n := 0; n < len(queue); n++ {
		names, err := filepath.Glob(filepath.Join("../../internal", queue[n], "*.go"))
		if err != nil || len(names) == 0 {
			t.Fatalf("no files in %s: %v", queue[n], err)
		}
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			faults, imports := inspect(t, name, nil)
			for _, fault := range faults {
				t.Error(fault)
			}
			for _, imported := range imports {
				if !slices.Contains(queue, imported) && !slices.Contains(seams, imported) {
					queue = append(queue, imported)
				}
			}
		}
	}
}

func TestEachKindOfFaultIsSeen(t *testing.T) {
	faults, _ := inspect(t, "planted.go", `package planted
		import ("os"; "net/http"; clock "time"; "math/rand/v2"; "syscall"; "tidecast/internal/base/cot")
		func f(r *rand.Rand) { go f(r); clock.Now(); rand.IntN(2); r.IntN(2); _ = syscall.ENOSPC; new(cot.Stream).Read(nil); _ = cot.Alarm }`)
	if len(faults) != 6 {
		t.Errorf("want two imports, a goroutine, a clock, a global draw and a parser with a clock; got %q", faults)
	}
}
