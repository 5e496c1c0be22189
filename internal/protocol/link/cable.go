package link

// Cable reports that frames take next to no time, and that no shaper or other sender has been seen to hold them up.
func (m *meter) Cable() bool {
	return m.measured && m.air < negligible && !m.bucket.shaped && !m.sharing.isShared
}
