package message

// KindInventory is a fact.
const KindInventory Kind = 114

// Inventory has no fields. Its tail is the site's own signed statement.
type Inventory struct{}

func (Inventory) Kind() Kind { return KindInventory }
