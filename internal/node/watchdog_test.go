package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyAStartWhoseDiskHangsEndsTheProcess(t *testing.T) {
	for name, test := range map[string]struct {
		operationDuration, idleDuration time.Duration
		isServing, expectsExit          bool
	}{
		"hung":             {operationDuration: 2 * hungStartTimeout, expectsExit: true},
		"hung, but serves": {operationDuration: 2 * hungStartTimeout, isServing: true},
		"slow":             {operationDuration: hungStartTimeout * 3 / 4},
		"busy elsewhere":   {idleDuration: 2 * hungStartTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var watchdog diskWatchdog
				var hasExited atomic.Bool
				watchdog.isServing.Store(test.isServing)
				go watchdog.run(t.Context(), func(error) { hasExited.Store(true) })
				fileSystem := watchedFileSystem{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileSync {
						time.Sleep(test.operationDuration)
					}
					return nil
				})), &watchdog}
				file, err := fileSystem.Create("file", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				for range 4 {
					require.NoError(t, file.Sync())
					time.Sleep(test.idleDuration)
				}
				require.Equal(t, test.expectsExit, hasExited.Load())
			})
		})
	}
}
