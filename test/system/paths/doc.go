// Package paths runs real nodes on untidy networks: tunnels, several cards, odd addresses and NATs.
//
// Each host is a network namespace, so nothing reaches a real network. The tests need ip, tc and nft,
// and are skipped without those, or where namespaces cannot be made.
package paths
