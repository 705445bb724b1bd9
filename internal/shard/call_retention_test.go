package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// Write-offs lead to the last epoch of each generation, so that every minute ends one.
func TestWriteOffsBringNoRotationOfCallsForward(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	signedTime := f.now
	first := f.applyAttempt(1, 1, signedTime)
	for range 2 * (1 + 3) {
		for attemptCount := 0; (f.machine.GetState().Epoch+1)%callGenerationEpochs != 0; attemptCount++ {
			require.Less(t, attemptCount, callGenerationEpochs)
			content := f.newContent(1)
			f.putPart("lost", f.createUpload("lost"), 1, content)
			f.run("", object.Command{WriteOff: f.query("", object.Query{ChunkOwner: &content.Chunks[0].Reference.ID}).ChunkOwner})
		}
		f.advanceMinutes(1, 0)
	}
	require.Equal(t, first.VersionID, f.applyAttempt(1, 2, signedTime).VersionID)
}

func TestRenewalOutlastsNoRecordOfItsID(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	newCall := func(content, expiryGeneration uint64) *object.Call {
		return &object.Call{Key: object.CallKey{ID: [16]byte{1}, Content: content}, SignedUnixMilli: f.now.UnixMilli(), ExpiryGeneration: expiryGeneration}
	}
	applyPut := func(call *object.Call) *object.Result {
		command := f.newPut("key")
		command.Call = call
		return f.apply(command)
	}
	const lastContent = maxRenewedRecordCount + 1
	for index := range uint64(lastContent) {
		require.Nil(t, applyPut(newCall(index+1, 0)).Error)
	}
	f.advanceMinutes(callGenerationEpochs, 0)
	renewal := f.run("key", object.Command{Call: newCall(0, 0), RenewCall: &object.RenewCall{}})
	require.Nil(t, applyPut(newCall(lastContent+1, renewal.CallExpiryGeneration)).Error)
	f.advanceMinutes(callGenerationEpochs, 0)
	require.ErrorIs(t, applyPut(newCall(lastContent, renewal.CallExpiryGeneration)).Error.AsError(), object.ErrCallExpired)
}
