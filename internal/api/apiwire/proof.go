package apiwire

// ProofHeader holds, in hex, a promotion's answer to a Challenge.
const ProofHeader = "Tidecast-Proof"

// Challenge is how a node with no token has a caller show that it can read the node's keys.
type Challenge struct {
	Text   string `json:"challenge"`
	Folder string `json:"folder"`
}
