package process

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// isRefusingRequests reports whether node has exited, or answers 503 before it checks a signature.
func isRefusingRequests(ctx context.Context, t *testing.T, node *localcluster.Node, recoveryID string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.GetEndpoint(), nil)
	require.NoError(t, err)
	request.Header.Set(cluster.RecoveryHeader, recoveryID)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return !node.IsRunning()
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusServiceUnavailable
}

func fetchNodeStatus(ctx context.Context, node *localcluster.Node) (status adminapi.Status, err error) {
	// The exit status is not zero while the cluster is unavailable.
	output, _ := node.RunAdminCommand(ctx, "status", "--all-shards", "--json")
	err = json.Unmarshal(output, &status)
	return status, err
}

// holdUpgrade returns the control voters, and the only other node.
func holdUpgrade(ctx context.Context, t *testing.T, bed *testbed.Testbed) (voters []*localcluster.Node, outsider *localcluster.Node) {
	_, err := bed.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "true")
	require.NoError(t, err)
	status, err := fetchNodeStatus(ctx, bed.GetNode(0))
	require.NoError(t, err)
	for _, node := range bed.ListNodes() {
		if slices.ContainsFunc(status.Control.Replicas, func(voter adminapi.ReplicaStatus) bool { return voter.Node == node.Name }) {
			voters = append(voters, node)
		} else {
			outsider = node
		}
	}
	return voters, outsider
}

func TestUpgradeContinuesAfterARecoveryByThePreviousRelease(t *testing.T) {
	config := buildConfig(t, 4)
	config.Binary = buildRelease(t, cluster.Version3)
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		voters, outsider := holdUpgrade(ctx, t, bed)
		survivor, lost := voters[0], voters[1:]
		generator, err := newGenerator(ctx, bed, []string{outsider.GetEndpoint()}, 10)
		require.NoError(t, err)
		require.NoError(t, restartWithBinary(ctx, bed, outsider, binaryPath))
		for _, node := range lost {
			node.Kill()
			node.Binary = binaryPath
		}
		require.NoError(t, waitUntil("the control group is recovered", func() (bool, error) {
			var plan adminapi.RecoveryPlan
			output, err := survivor.RunAdminCommand(ctx, "cluster", "recover", lost[0].Name, lost[1].Name, "--yes", "--json")
			return err == nil && json.Unmarshal(output, &plan) == nil && len(plan.Groups) > 0, nil
		}))
		requireOneCluster := func() {
			for _, node := range lost {
				// A removed node can exit before it listens.
				_ = node.Start(ctx)
			}
			for _, node := range lost {
				require.NoError(t, waitUntil(node.Name+" refuses requests", func() (bool, error) { return isRefusingRequests(ctx, t, node, ""), nil }))
				node.Kill()
			}
			_, err := outsider.RunAdminCommand(ctx, "key", "create")
			require.NoError(t, err)
			require.NoError(t, generator.ReadBack(ctx, readBackWorkers).Check())
		}
		requireOneCluster()

		require.NoError(t, survivor.Stop())
		survivor.Binary = binaryPath
		require.NoError(t, survivor.Start(ctx))
		require.NoError(t, survivor.WaitReady(ctx))
		_, err = outsider.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "false")
		require.NoError(t, err)
		require.NoError(t, waitUntil("the version rises", func() (bool, error) {
			status, err := fetchNodeStatus(ctx, outsider)
			return err == nil && status.ClusterVersion == cluster.SupportedVersion, nil
		}))
		requireOneCluster()
		return nil
	}))
}

func TestRecoveryOfTheControlGroupEndsAHeldUpgrade(t *testing.T) {
	config := buildConfig(t, 4)
	config.Binary = buildRelease(t, cluster.Version3)
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		voters, outsider := holdUpgrade(ctx, t, bed)
		lost, running := voters[:2], []*localcluster.Node{voters[2], outsider}
		slices.SortFunc(running, func(a, b *localcluster.Node) int { return cmp.Compare(a.Name, b.Name) })
		generator, err := newGenerator(ctx, bed, []string{running[0].GetEndpoint()}, 10)
		require.NoError(t, err)
		require.NoError(t, restartWithBinary(ctx, bed, running[0], binaryPath))
		for _, node := range lost {
			node.Kill()
		}
		recoverCluster := func() (plan adminapi.RecoveryPlan, err error) {
			output, err := running[0].RunAdminCommand(ctx, "cluster", "recover", lost[0].Name, lost[1].Name, "--yes", "--json")
			if err == nil {
				err = json.Unmarshal(output, &plan)
			}
			return plan, err
		}
		var refusal error
		// The plan is empty until the surviving leader, if any, has noticed the failures.
		require.NoError(t, waitUntil("the recovery is refused", func() (bool, error) {
			_, refusal = recoverCluster()
			return refusal != nil, nil
		}))
		require.ErrorContains(t, refusal, "the release of "+running[1].Name+" lacks")

		running[1].Kill()
		running[1].Binary = binaryPath
		require.NoError(t, running[1].Start(ctx))
		require.NoError(t, waitUntil("both nodes answer", func() (bool, error) {
			status, err := fetchNodeStatus(ctx, running[0])
			return err == nil && status.AnsweringNodeCount == len(running), nil
		}))
		plan, err := recoverCluster()
		require.NoError(t, err)
		require.True(t, plan.IsUpgrade)
		status, err := fetchNodeStatus(ctx, running[1])
		require.NoError(t, err)
		// The recovery sets version 4, and the control leader raises that at once.
		require.GreaterOrEqual(t, status.ClusterVersion, uint32(cluster.Version4))
		require.NoError(t, waitUntil("the cluster version rises", func() (bool, error) {
			status, err := fetchNodeStatus(ctx, running[1])
			return status.ClusterVersion == cluster.SupportedVersion, err
		}))
		require.False(t, isRefusingRequests(ctx, t, running[1], plan.RecoveryID))

		// The previous release knows neither the ID nor the header.
		for _, node := range lost {
			require.NoError(t, node.Start(ctx))
		}
		for _, node := range lost {
			require.NoError(t, waitUntil(node.Name+" refuses requests", func() (bool, error) { return isRefusingRequests(ctx, t, node, ""), nil }))
			node.Kill()
		}
		return generator.ReadBack(ctx, readBackWorkers).Check()
	}))
}

func TestRecoveryOpensTheDataOfVersion2WithoutAMajority(t *testing.T) {
	config := buildConfig(t, 3)
	config.Binary = buildRelease(t, cluster.Version2)
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		survivor := bed.GetNode(0)
		generator, err := newGenerator(ctx, bed, []string{survivor.GetEndpoint()}, 10)
		require.NoError(t, err)
		for _, node := range bed.ListNodes() {
			node.Kill()
		}
		survivor.Binary = binaryPath
		require.NoError(t, survivor.Start(ctx))
		_, err = survivor.RunAdminCommand(ctx, "cluster", "recover", bed.GetNode(1).Name, bed.GetNode(2).Name, "--yes")
		require.NoError(t, err)
		return errors.Join(survivor.WaitReady(ctx), generator.ReadBack(ctx, readBackWorkers).Check())
	}))
}

// Either release can recover the control group at version 4, and the other one follows it.
func TestRecoveryOfTheControlGroupKeepsAnUpgradeHeldAtVersion4(t *testing.T) {
	t.Parallel()
	for name, isSurvivorUpgraded := range map[string]bool{"upgraded survivor": true, "released survivor": false} {
		t.Run(name, func(t *testing.T) {
			config := buildConfig(t, 4)
			config.Binary = buildRelease(t, cluster.Version4)
			require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
				voters, outsider := holdUpgrade(ctx, t, bed)
				lost, upgraded, released := voters[1:], outsider, voters[0]
				if isSurvivorUpgraded {
					upgraded, released = released, upgraded
				}
				generator, err := newGenerator(ctx, bed, []string{upgraded.GetEndpoint(), released.GetEndpoint()}, 10)
				require.NoError(t, err)
				require.NoError(t, restartWithBinary(ctx, bed, upgraded, binaryPath))
				for _, node := range lost {
					node.Kill()
				}
				require.NoError(t, waitUntil("the control group is recovered", func() (bool, error) {
					var plan adminapi.RecoveryPlan
					output, err := upgraded.RunAdminCommand(ctx, "cluster", "recover", lost[0].Name, lost[1].Name, "--yes", "--json")
					return err == nil && json.Unmarshal(output, &plan) == nil && len(plan.Groups) > 0, nil
				}))
				require.NoError(t, generator.ReadBack(ctx, readBackWorkers).Check())

				for _, node := range lost {
					require.NoError(t, errors.Join(node.Wipe(), node.Start(ctx)))
				}
				require.NoError(t, errors.Join(bed.WaitHealed(ctx, healTimeout), restartWithBinary(ctx, bed, upgraded, config.Binary)))
				return errors.Join(checkClusterVersion(ctx, bed, cluster.Version4), generator.ReadBack(ctx, readBackWorkers).Check(), bed.VerifyHealed(ctx))
			}))
		})
	}
}
