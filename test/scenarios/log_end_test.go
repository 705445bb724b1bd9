package scenarios

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestSingleNodeNoticesADamagedEndOfItsLogAfterAPowerLoss(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 1}, func(t *testing.T, f *fixture) {
		const key = "last-acknowledged-key"
		m := f.GetMachine(0)
		f.putObject(m, key, objectSize)
		m.CutPower(0)
		f.damageMetadata(m, ".log", func(content []byte) []byte {
			if offset := bytes.Index(content, []byte(key)); offset >= 0 {
				clear(content[offset:])
			}
			return content
		})
		require.NoError(t, m.Start())
		time.Sleep(time.Minute)
		f.requireStatus(http.StatusServiceUnavailable, m, http.MethodGet, key, nil)
	})
}
