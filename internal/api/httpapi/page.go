package httpapi

import (
	"embed"
	"net/http"

	"tidecast/internal/api/names"
)

//go:embed page
var page embed.FS

// addPage serves the live page.
func addPage(routes *http.ServeMux) {
	routes.Handle("GET /names.js", names.Script)
	for path, file := range map[string]string{"/{$}": "live.html", "/live.css": "live.css", "/live.js": "live.js"} {
		routes.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
			http.ServeFileFS(w, r, page, "page/"+file)
		})
	}
}
