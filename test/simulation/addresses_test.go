package simulation

// stableSeedCount machines keep their addresses, so that every --join list names some node.
const stableSeedCount = 2

// changeAddresses restarts several machines together, each at a peer address that no map or --join list has.
func (f *fault) changeAddresses() {
	hosts := f.listHosts()
	if isSeedRetired := hosts[stableSeedCount-1].Index >= stableSeedCount; isSeedRetired {
		return
	}
	for _, h := range hosts[stableSeedCount:] {
		if (h == f.target || f.random.IntN(3) > 0) && f.beginAddressChange(h) {
			defer increment(&h.downCount)()
			h.ChangePeerAddress()
			f.drawCrash()(h)
		}
	}
	f.wait()
}

// beginAddressChange reports whether h may move, which a damaged machine may not. See beginDamage.
func (r *run) beginAddressChange(h *host) bool {
	// A cluster can heal without a wiped machine, which must still rejoin at its old address.
	if n := h.GetNode(); h.hadMetadataDamage.Load() && (n == nil || n.Control.GetMap() == nil || n.Control.GetMap().Nodes[n.Endpoint.Node()] == nil) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.damage.host != h {
		h.hasChangedAddress.Store(true)
	}
	return r.damage.host != h
}
