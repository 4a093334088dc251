package httpserver

import (
	"encoding"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/sitarapay/bucketchain/api"
)

var pathParameterPattern = regexp.MustCompile(`\{(\w+)\}`)

var parameterDescriptions = map[string]string{
	"number":      "A block number.",
	"height":      "A height.",
	"id":          "A transaction ID in hex.",
	"address":     "An address in bech32m or hex.",
	"wait":        "\"final\" delays the response until every result is final or the timeout elapses.",
	"timeout":     "The longest wait, such as 500ms. The default is 10s and the maximum 30s.",
	"stream":      "\"true\" answers in lines of JSON: the refusals at once, and then the other results as they become final.",
	"max_blocks":  "The count of final blocks that ends the wait before the timeout.",
	"stall":       "\"wait\" holds the request during a stall, up to the timeout, instead of refusing it at once.",
	"cursor":      "The next_cursor of the previous page.",
	"limit":       "The most elements in a page, from 1 to 1000. The default is 100.",
	"order":       "\"newest\" returns a single page of the newest records, newest first.",
	"format":      "\"binary\" returns the canonical encoding of a block, and \"json\" the genesis with its hosts.",
	"allow_stale": "\"true\" accepts an answer of a block that is older than one block interval plus 3 s, as during a halt.",
	"from":        "The first block number.",
	"after":       "The block number or event ID to resume after. For events, the Last-Event-ID header overrides it, and 0 replays every retained event.",
}

func (s *Server) getOpenAPI(http.ResponseWriter, *http.Request) (response, error) {
	registry := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	document := &huma.OpenAPI{
		OpenAPI:    "3.1.0",
		Info:       &huma.Info{Title: "bucketchain", Version: "1", Description: "Only the base64 fields can be verified. Every other field is the node's claim."},
		Components: &huma.Components{Schemas: registry},
	}
	for _, route := range s.listRoutes() {
		document.AddOperation(describeRoute(registry, &route))
	}
	for name, schema := range registry.Map() {
		refineSchema(schema, registry.TypeFromRef("#/components/schemas/"+name))
	}
	return newJSONResponse(http.StatusOK, document)
}

func describeRoute(registry huma.Registry, route *route) *huma.Operation {
	describeBody := func(value any) map[string]*huma.MediaType {
		if value == nil {
			return map[string]*huma.MediaType{}
		}
		return map[string]*huma.MediaType{contentTypeJSON: {Schema: registry.Schema(reflect.TypeOf(value), true, "")}}
	}
	method, path, _ := strings.Cut(route.pattern, " ")
	operation := &huma.Operation{OperationID: route.operation, Method: method, Path: path, Summary: route.summary, Responses: map[string]*huma.Response{
		"200":     {Description: "Success.", Content: describeBody(route.output)},
		"default": {Description: "Failure. The statuses 429 and 503 have a Retry-After header.", Content: describeBody(api.Error{})},
	}}
	if route.role != "" {
		operation.Description = fmt.Sprintf("Only a %s serves this route.", roleNames[route.role])
	}
	if route.otherContentType != "" {
		operation.Responses["200"].Content[route.otherContentType] = &huma.MediaType{Schema: &huma.Schema{Type: huma.TypeString}}
	}
	if route.input != nil {
		operation.RequestBody = &huma.RequestBody{Required: true, Content: describeBody(route.input)}
	}
	if _, isSubmission := route.input.(api.SubmitRequest); isSubmission {
		operation.Responses["202"] = &huma.Response{Description: "At least one transfer is pending.", Content: describeBody(route.output)}
	}
	addParameter := func(name, location string) {
		operation.Parameters = append(operation.Parameters, &huma.Param{
			Name: name, In: location, Required: location == "path", Description: parameterDescriptions[name], Schema: &huma.Schema{Type: huma.TypeString},
		})
	}
	for _, match := range pathParameterPattern.FindAllStringSubmatch(path, -1) {
		addParameter(match[1], "path")
	}
	for _, name := range route.query {
		addParameter(name, "query")
	}
	return operation
}

// refineSchema adds what huma does not derive from a struct: decimal strings, hex strings, enumerations,
// and that later versions may add fields.
func refineSchema(schema *huma.Schema, structType reflect.Type) {
	schema.AdditionalProperties = nil
	for field := range structType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "-" {
			continue
		}
		property, fieldType := schema.Properties[name], field.Type
		if property.Items != nil {
			property, fieldType = property.Items, fieldType.Elem()
		}
		if fieldType.Kind() == reflect.Pointer {
			fieldType = fieldType.Elem()
		}
		switch {
		case options == "string":
			*property = huma.Schema{Type: huma.TypeString, Pattern: "^[0-9]{1,20}$", Description: property.Description}
		case fieldType.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
			property.Pattern = fmt.Sprintf("^[0-9a-f]{%d}$", 2*fieldType.Len())
		case fieldType == reflect.TypeFor[api.ErrorCode]():
			for _, code := range api.ListErrorCodes() {
				property.Enum = append(property.Enum, string(code))
			}
		case fieldType == reflect.TypeFor[api.TransactionStatus]():
			property.Enum = []any{api.StatusRefused, api.StatusPending, api.StatusListed, api.StatusExecuted, api.StatusFailed, api.StatusSkipped}
		}
	}
}
