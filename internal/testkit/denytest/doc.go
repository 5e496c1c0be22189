// Package denytest makes system calls fail, as they do on Android and on some file systems.
package denytest
