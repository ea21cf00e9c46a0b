// Package ui embeds the web page: plain ES modules that read the HTTP API and need no build step.
//
// Span content reaches the document only as text nodes and attribute values (assets/dom.js). The
// content security policy enforces that: it forbids HTML parsing sinks, inline code and other origins.
package ui

import (
	"embed"
	"net/http"
)

const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; object-src 'none'; form-action 'none'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed index.html assets
var files embed.FS

// RegisterRoutes serves the page at / and its files under /assets/.
func RegisterRoutes(mux *http.ServeMux) {
	serveFile := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		http.FileServerFS(files).ServeHTTP(writer, request)
	}
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /assets/", serveFile)
}
