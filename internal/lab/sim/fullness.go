package sim

// watchDisks tells the checker of the disks that have filled.
func (s *Sim) watchDisks() {
	capacity := s.scenario.Disk.CapacityBytes()
	if capacity == 0 {
		return
	}
	for _, h := range s.hosts {
		if kind, changed := h.fullness.Look(h.disk.files.Used(), capacity); changed {
			h.record(kind, "")
		}
	}
}
