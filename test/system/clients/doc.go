// Package clients tests the Python and JavaScript clients, and web pages, on real nodes.
package clients
