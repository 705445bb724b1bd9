package iosched

import (
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/knownissues"
)

// iopsDisk takes a burst of 400 requests, and then one in every 2.5 ms.
type iopsDisk struct{ disktest.BurstDisk }

func (d *iopsDisk) Serve(now time.Time, access disktest.Access) time.Time {
	const bytesPerSecond = 2000 * mebibyte
	return d.BurstDisk.Serve(now, disktest.Access{Size: 1}).Add(convertSeconds(float64(access.Size) / bytesPerSecond))
}

func TestKnownIssueLowIOPSLimitWithoutPausesIsMeasuredInBytes(t *testing.T) {
	test := newCappedCase(56<<10, 40*time.Second)
	test.hasLog, test.newDisk = true, func() disktest.Model {
		return &iopsDisk{disktest.BurstDisk{BurstBytes: 400, BytesPerSecond: 400, Backend: newVirtualDisk()}}
	}
	knownissues.ExpectFailure(t, test.checkBound())
}
