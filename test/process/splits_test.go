package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

func TestShardsSplitUnderLoadWithoutAFailedRequest(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), 1)
		if err != nil {
			return err
		}
		// Shard 6 is the first child of shard 0.
		parents := []string{"0", "1", "2", "6", "0"}
		if err := runUnderLoad(ctx, generator, func() error {
			for _, parent := range parents {
				if _, err := bed.RunAdminCommand(ctx, "shard", "split", parent); err != nil {
					return err
				}
			}
			return nil
		}); err != nil {
			return err
		}
		var shards []adminapi.Shard
		output, err := bed.RunAdminCommand(ctx, "shard", "list", "--json")
		if err := errors.Join(err, json.Unmarshal(output, &shards)); err != nil {
			return err
		}
		if expected := 6 + len(parents); len(shards) != expected {
			return fmt.Errorf("shard list shows %d shards, expected %d: %s", len(shards), expected, output)
		}
		return bed.VerifyHealed(ctx)
	})
}
