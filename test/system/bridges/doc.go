// Package bridges tests the bridges as real processes, against mosquitto and the node-cot library.
package bridges
