// Package socket has what the bridges ask of a socket that differs from one system to another.
package socket
