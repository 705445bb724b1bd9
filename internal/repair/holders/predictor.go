package holders

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
)

// Once the answers so far name a holder of every body, the other nodes get as long again, plus lateAnswerSlack.
// One without a prediction may have to be dialed. It gets firstAnswerSlack, and then counts as having no body.
const lateAnswerSlack, firstAnswerSlack = 10 * time.Millisecond, 100 * time.Millisecond

// Predictor locates consecutive pages of one shard at the speed of the nodes that answer first. It predicts the response of a late
// node from its previous one, so its results are only hints. The zero value is ready, and it is safe for concurrent use.
type Predictor struct {
	// predictions has a prediction for each node that has answered or failed to.
	predictions sync.Map
}

type prediction struct{ hasBodies, canFetch bool }

type answer struct {
	index      int
	response   *Response
	isAnswered bool
}

func (p *Predictor) recordResponse(node cluster.NodeID, response *Response) {
	bodyCount := len(slices.DeleteFunc(slices.Clone(response.HasBody), func(hasBody bool) bool { return !hasBody }))
	p.predictions.Store(node, prediction{2*bodyCount > len(response.HasBody), response.CanFetch})
}

// completeResponses returns a copy of responses with a prediction for each nil element, and how much longer to wait for those.
func (p *Predictor) completeResponses(nodes []cluster.NodeID, responses []*Response, bodyCount int) (completed []*Response, slack time.Duration) {
	completed, slack = slices.Clone(responses), lateAnswerSlack
	for index, node := range nodes {
		if completed[index] != nil {
			continue
		}
		value, _ := p.predictions.Load(node)
		predicted, isKnown := value.(prediction)
		if !isKnown {
			slack = firstAnswerSlack
		}
		completed[index] = &Response{HasBody: slices.Repeat([]bool{predicted.hasBodies}, bodyCount), CanFetch: predicted.canFetch}
	}
	return completed, slack
}

// Locate has the results of the function Locate. The calls to late nodes continue for up to locateTimeout, and renew their predictions.
func (p *Predictor) Locate(ctx context.Context, endpoint *peer.Endpoint, nodes []cluster.NodeID, request *Request) ([]*Response, bool) {
	startTime, answers := time.Now(), make(chan answer, len(nodes))
	for index, node := range nodes {
		go func() {
			response, isAnswered := locateOnNode(ctx, endpoint, node, request)
			p.recordResponse(node, response)
			answers <- answer{index, response, isAnswered}
		}()
	}
	responses, isLocated, hasAnswer := make([]*Response, len(nodes)), make([]bool, len(request.IDs)), false
	var completed []*Response
	for lateness := (<-chan time.Time)(nil); slices.Contains(responses, nil); {
		select {
		case next := <-answers:
			responses[next.index], hasAnswer = next.response, hasAnswer || next.isAnswered
			for index, hasBody := range next.response.HasBody {
				isLocated[index] = isLocated[index] || hasBody
			}
			if !slices.Contains(isLocated, false) {
				var slack time.Duration
				completed, slack = p.completeResponses(nodes, responses, len(request.IDs))
				lateness = time.After(time.Since(startTime) + slack)
			}
		case <-lateness:
			return completed, true
		}
	}
	return responses, hasAnswer
}
