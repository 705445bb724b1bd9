package disk

const maxDefaultReserveBytes = 4 << 30

// Reserve is the free space of a volume that no body may use. The zero value selects the default.
type Reserve struct {
	// At most one of Bytes and Percent is set. Percent refers to the capacity of each volume.
	Bytes   int64
	Percent float64
}

// GetBytes returns the reserve of a volume of capacityBytes.
func (r Reserve) GetBytes(capacityBytes int64) int64 {
	if r == (Reserve{}) {
		return min(capacityBytes/32, maxDefaultReserveBytes)
	}
	return min(r.Bytes, capacityBytes) + int64(r.Percent*float64(capacityBytes)/100)
}
