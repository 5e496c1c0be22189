// Package speed holds the benchmarks of real nodes on loopback: one process each, with the real disk.
//
//	go test ./test/system/speed -bench . -benchtime 1x
package speed
