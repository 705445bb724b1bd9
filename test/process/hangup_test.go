package process

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/kavrel/kavrel/internal/bench/testbed"
)

func TestNodeIgnoresSIGHUP(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		node := bed.ListNodes()[0]
		if err := syscall.Kill(node.GetPID(), syscall.SIGHUP); err != nil {
			return err
		}
		return errors.Join(bed.Verify(ctx), node.CheckCrash())
	})
}
