// Package explorer serves the page of docs/explorer.md.
//
// The scripts under static are built from sdk/typescript/explorer by `npm run build:explorer` and are committed,
// so that building the binary needs no Node.js. `npm test` fails when they are stale.
package explorer

import (
	"cmp"
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows only the page's own files and requests to the node that served them.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; worker-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// NewHandler returns the handler of the page at / and of its files.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	serveFile := func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		// The page and its worker must come from the same release.
		header.Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, files, "static/"+cmp.Or(request.PathValue("file"), "index.html"))
	}
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /{file}", serveFile)
	return mux
}
