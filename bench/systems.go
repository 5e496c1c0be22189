package main

// The systems' names.
const tidecast, gossipSub, jetStream = "tidecast", "GossipSub", "JetStream"

const (
	leanGossip = "queue=2048 uncapped=true signed=false "
	// Each topic has its own mesh, so many topics spread the stream over more links than a tree has.
	stripedGossip = leanGossip + "topics=128 gossip=1 backoff=1h "
	leanStream    = " memory=true compression=off"
)

// tunings holds those that did best on some site. A system's score on a site is the best of them.
var tunings = map[string][]string{
	tidecast: {""},
	gossipSub: {
		stripedGossip + "batch=2 degree=2",
		stripedGossip + "batch=2 degree=2 heartbeat=600ms",
		leanGossip + "backoff=1h topics=128 gossip=2 batch=2 degree=2 heartbeat=600ms",
		leanGossip + "backoff=1h topics=256 gossip=1 batch=1 degree=2",
	},
	// A batch takes its air time again at each hop, so a long path of slow links needs smaller ones.
	jetStream: {"batch=16" + leanStream, "batch=8" + leanStream, "batch=4" + leanStream},
}
