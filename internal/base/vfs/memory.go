package vfs

// InMemoryVariable, set to 1 in the environment, lets a node's folder in memory count as a disk. It is for demos and tests.
const InMemoryVariable = "TIDECAST_IN_MEMORY"
