package admin

import (
	"context"
	"fmt"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// explainControlOutage adds the command that ends the outage to cause, if a start-up check of the control group waits for an absent node.
func (s *Server) explainControlOutage(ctx context.Context, cause error) error {
	m := s.config.Control.GetMap()
	if m == nil {
		return cause
	}
	if name := s.observer.ObserveGroup(ctx, m, cluster.ControlGroup, nil).GetAwaitedNodeName(); name != "" {
		return fmt.Errorf("%w; its start-up check waits for %[2]s, so start that node or, if it cannot return, run `kavrel node skip %[2]s`", cause, name)
	}
	return cause
}
