package httpapi_test

import (
	"cmp"
	"encoding"
	"encoding/json"
	"maps"
	"mime"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/meshtest"
)

// schemaTypes has what the server encodes. The other schemas are parts of these.
var schemaTypes = map[string]any{
	"Holder":  tidecast.Holder{},
	"Outcome": apiwire.Outcome{}, "Problem": apiwire.Problem{}, "Update": apiwire.Update{}, "StateEvent": apiwire.StateEvent{},
	"Published": apiwire.Published{}, "Challenge": apiwire.Challenge{}, "Lease": apiwire.Lease{}, "GivenCursor": apiwire.GivenCursor{},
	"Status": tidecast.Status{}, "Overview": tidecast.Overview{}, "Tenure": tidecast.Tenure{}, "Member": tidecast.Member{},
	"SiteLevel": tidecast.SiteLevel{}, "Raise": apiwire.Raise{},
	"Heard": apiwire.Heard{}, "Outbox": tidecast.Outbox{}, "ReportStatus": tidecast.ReportStatus{},
	"File": tidecast.File{}, "Files": apiwire.Files{}, "PutProgress": apiwire.PutProgress{},
	"Order": tidecast.Order{}, "OrderCounts": tidecast.OrderCounts{}, "Call": apiwire.Call{},
	"Receipts": tidecast.Receipts{},
}

// loadOpenAPI also gives the file's operations by their routes, as in "GET /v1/status".
func loadOpenAPI(t *testing.T) (*openapi3.T, map[string]*openapi3.Operation) {
	file, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = file.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	operations := map[string]*openapi3.Operation{}
	for path, item := range file.Paths.Map() {
		for method, operation := range item.Operations() {
			operations[method+" "+path] = operation
		}
	}
	return file, operations
}

// inSource finds a pattern's group in the code of the server, which has no list of its routes and headers to ask for.
func inSource(t *testing.T, pattern string) (found []string) {
	own, _ := filepath.Glob("*.go")
	shared, _ := filepath.Glob("../apiwire/*.go")
	for _, name := range slices.DeleteFunc(append(own, shared...), func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
			found = append(found, match[1])
		}
	}
	return found
}

func sameNames(t *testing.T, what string, inServer, inFile []string) {
	t.Helper()
	without := func(a, b []string) []string {
		return slices.DeleteFunc(slices.Clone(a), func(name string) bool { return slices.Contains(b, name) })
	}
	if lacks, invents := without(inServer, inFile), without(inFile, inServer); len(lacks)+len(invents) > 0 {
		t.Errorf("%s: add %q to docs/openapi.yaml, and remove %q", what, lacks, invents)
	}
}

func parametersIn(place string, operation *openapi3.Operation) (names []string) {
	for _, parameter := range operation.Parameters {
		if parameter.Value.In == place {
			names = append(names, parameter.Value.Name)
		}
	}
	return names
}

func TestOpenAPIHasEveryRouteAndHeader(t *testing.T) {
	_, operations := loadOpenAPI(t)
	sameNames(t, "routes", inSource(t, `"([A-Z]+ /[^".]+)"`), slices.Collect(maps.Keys(operations)))
	var headers []string
	for _, operation := range operations {
		headers = append(headers, parametersIn("header", operation)...)
		for _, response := range operation.Responses.Map() {
			headers = slices.AppendSeq(headers, maps.Keys(response.Value.Headers))
		}
	}
	sameNames(t, "headers", inSource(t, `"(Tidecast-[\w-]+|Idempotency-Key|Last-Event-ID|Retry-After|ETag)"`), headers)
}

func TestOpenAPIHasEveryField(t *testing.T) {
	file, _ := loadOpenAPI(t)
	compared := map[*openapi3.Schema]reflect.Type{}
	for name, value := range schemaTypes {
		compareSchema(t, name, reflect.TypeOf(value), file.Components.Schemas[name], compared)
	}
	for name, schema := range file.Components.Schemas {
		if compared[schema.Value] == nil {
			t.Errorf("the schema %s is of no type in schemaTypes", name)
		}
	}
}

func jsonType(of reflect.Type) string {
	switch kind := of.Kind(); {
	case kind == reflect.String || of.Implements(reflect.TypeFor[encoding.TextMarshaler]()) || kind == reflect.Slice && of.Elem().Kind() == reflect.Uint8:
		return "string"
	case kind == reflect.Bool:
		return "boolean"
	case kind == reflect.Float64:
		return "number"
	case kind == reflect.Slice || kind == reflect.Array:
		return "array"
	case kind == reflect.Struct || kind == reflect.Map:
		return "object"
	}
	return "integer"
}

func compareSchema(t *testing.T, name string, of reflect.Type, ref *openapi3.SchemaRef, compared map[*openapi3.Schema]reflect.Type) {
	if of.Kind() == reflect.Pointer {
		of = of.Elem()
	}
	if of == reflect.TypeFor[tidecast.Address]() {
		of = reflect.TypeFor[[]string]()
	} else if of == reflect.TypeFor[tidecast.Members]() {
		of = reflect.TypeFor[[]uint32]()
	}
	if ref == nil || !ref.Value.Type.Is(jsonType(of)) {
		t.Errorf("%s must be of type %s in docs/openapi.yaml", name, jsonType(of))
		return
	}
	schema := ref.Value
	if compared[schema] == of {
		return
	}
	switch compared[schema] = of; {
	case jsonType(of) == "array":
		compareSchema(t, name+"[]", of.Elem(), schema.Items, compared)
	case of.Kind() == reflect.Map:
		compareSchema(t, name+"[]", of.Elem(), schema.AdditionalProperties.Schema, compared)
	case jsonType(of) == "object":
		var all, always []string
		for _, field := range reflect.VisibleFields(of) {
			key, options, _ := strings.Cut(cmp.Or(field.Tag.Get("json"), field.Name), ",")
			if !field.IsExported() || field.Anonymous || key == "-" {
				continue
			}
			property := schema.Properties[key]
			compareSchema(t, name+"."+key, field.Type, property, compared)
			if all = append(all, key); options != "" {
				continue
			}
			if always = append(always, key); field.Type.Kind() == reflect.Pointer && property != nil && !property.Value.Nullable {
				t.Errorf("%s.%s must be nullable", name, key)
			}
		}
		sameNames(t, name+"'s properties", all, slices.Collect(maps.Keys(schema.Properties)))
		sameNames(t, name+"'s required", always, schema.Required)
	}
}

// goodQueries are for the requests that need one to succeed, or to end.
var goodQueries = map[string]string{
	"GET /v1/heard":   "once=true",
	"GET /v1/holder":  "cursor=" + bridgetest.Place(1, 1).String(),
	"GET /v1/updates": "count=0", "POST /v1/waiting": "waited_s=0", "POST /v1/lease": "name=a&holder=b", "GET /v1/published": "publisher=p",
}

func TestOpenAPIHasTheParametersAndAnswersOfRealNodes(t *testing.T) {
	t.Parallel()
	_, operations := loadOpenAPI(t)
	mesh := meshtest.Start(t, 3)
	for route, operation := range operations {
		line := strings.Replace(route, "{key}", strings.Repeat("00", 32), 1)
		refusal := askAsDescribed(t, mesh.Nodes[0], operation, line+"?unheard_of=1")
		_, takes, _ := strings.Cut(strings.Replace(refusal, "which takes none", "", 1), "which takes ")
		takes, _, _ = strings.Cut(takes, `"`)
		sameNames(t, route, strings.Fields(strings.ReplaceAll(takes, ",", "")), parametersIn("query", operation))
		for _, node := range mesh.Nodes[:2] {
			askAsDescribed(t, node, operation, line+"?"+goodQueries[route])
		}
	}
}

// askAsDescribed checks that the operation lists the answer's code and type, and that the answer fits its schema.
func askAsDescribed(t *testing.T, node *meshtest.Node, operation *openapi3.Operation, line string) string {
	t.Helper()
	body := ""
	if operation.RequestBody != nil {
		body = "text"
	}
	got, answer := ask(t, node, line, body)
	kind, _, _ := mime.ParseMediaType(got.Header.Get("Content-Type"))
	response := operation.Responses.Status(got.StatusCode)
	if response == nil || response.Value.Content[kind] == nil {
		t.Errorf("%s: docs/openapi.yaml lacks the answer %s, in %s", line, got.Status, kind)
	} else if strings.HasSuffix(kind, "json") {
		var value any
		err := json.Unmarshal([]byte(answer), &value)
		if err = cmp.Or(err, response.Value.Content[kind].Schema.Value.VisitJSON(value)); err != nil {
			t.Errorf("%s: %.300s", line, err)
		}
	}
	return answer
}
