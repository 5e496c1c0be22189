// Package names is the script with which the live page and the map search for names, and show them.
package names

import (
	"embed"
	"net/http"
)

//go:embed names.js
var files embed.FS

// Script serves /names.js.
var Script = http.FileServerFS(files)
