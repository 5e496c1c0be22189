package manual

import (
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"testing"
)

func exportedTypes(t *testing.T, folder string) map[string]*doc.Type {
	names, _ := filepath.Glob(folder + "/*.go") // the pattern is sound
	positions, files := token.NewFileSet(), []*ast.File{}
	for _, name := range names {
		file, err := parser.ParseFile(positions, name, nil, parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	docs, err := doc.NewFromFiles(positions, files, folder)
	if err != nil || len(docs.Types) == 0 {
		t.Fatalf("found no types in %s: %v", folder, err)
	}
	types := map[string]*doc.Type{}
	for _, declared := range docs.Types {
		types[declared.Name] = declared
	}
	return types
}

func membersOf(declared *doc.Type) (names []string) {
	ast.Inspect(declared.Decl, func(n ast.Node) bool {
		field, isField := n.(*ast.Field)
		if isField {
			for _, name := range field.Names {
				names = append(names, name.Name)
			}
		}
		return !isField
	})
	for _, method := range declared.Methods {
		names = append(names, method.Name)
	}
	return names
}

// go doc does not look through an alias, so its comment lists the fields and methods.
func TestTheGoAPIListsEveryFieldAndMethod(t *testing.T) {
	public := exportedTypes(t, "../..")
	for name, declared := range exportedTypes(t, "../../internal/node") {
		if public[name] == nil {
			t.Errorf("the root package lacks the type %s", name)
			continue
		}
		shown := public[name].Doc
		for _, member := range membersOf(public[name]) {
			shown += " " + member
		}
		for _, member := range membersOf(declared) {
			if !regexp.MustCompile(`\b` + member + `\b`).MatchString(shown) {
				t.Errorf("the root package does not show %s.%s", name, member)
			}
		}
	}
}
