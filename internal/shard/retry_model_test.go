package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// The retry model sends three equal calls on one key through the real state machine, while another client changes that key
// and the source of a copy. Requests are lost, delayed and replayed, responses are lost, and the clients' clock steps
// both ways. Each history must be linearizable, where a call without a final answer takes effect at most once.

const (
	retryHistoryCount = 1200
	// longHistoryCount more histories have pauses, in which retries become old, and another client that writes the same value.
	longHistoryCount   = 600
	retryStepCount     = 50
	maxModelAttempts   = 3
	unknownModelOutput = "unknown"
)

// keyState is the sequential specification's state. An empty value or source is absent.
type keyState struct {
	value, tag, source        string
	versionCount, uploadCount int
}

// keyOperation is the input of an operation. A read has the state that it saw.
type keyOperation struct {
	kind, value string
	observed    keyState
}

// applyTo returns the output of o and the next state.
func (o keyOperation) applyTo(state keyState, isVersioned bool) (string, keyState) {
	value := o.value
	switch {
	case o.kind == "read":
		return fmt.Sprint(state == o.observed), state
	case o.kind == "source":
		state.source = value
		return "", state
	case o.kind == "upload":
		state.uploadCount++
		return "", state
	case o.kind == "copy" && state.source == "", state.value == "" && (o.kind == "tag" || o.kind == "replace"):
		return object.ErrNoSuchKey.Code, state
	case o.kind == "create" && state.value != "", o.kind == "replace" && state.value != "B":
		return object.ErrPreconditionFailed.Code, state
	case o.kind == "tag":
		state.tag = value
		return "", state
	case o.kind == "copy":
		value = state.source
	case o.kind == "delete":
		value = ""
	}
	if state.value, state.tag = value, ""; isVersioned {
		state.versionCount++
	}
	if o.kind == "copy" {
		return value, state
	}
	return "", state
}

type modelCall struct {
	startTime, attemptCount int
	isWaiting, hasReturned  bool
}

type modelRequest struct {
	callIndex, attemptNumber int
	call                     object.Call
}

// retryHistory is one run on a key of its own.
type retryHistory struct {
	*fixture
	random      *rand.Rand
	key, source string
	// operation is that of every call. With hasSharedID they have one invocation ID.
	operation           keyOperation
	hasSharedID, isLong bool
	// upgradeTime is the step from which gateways know cluster.Version4.
	upgradeTime, step int
	clientTime        time.Time

	calls      [3]modelCall
	requests   []modelRequest
	operations []porcupine.Operation
	trace      []string
	// outcomeCounts counts how the requests with a record were answered.
	outcomeCounts map[string]int
}

// execute does what a gateway does for operation. call may be nil.
func (h *retryHistory) execute(operation keyOperation, call *object.Call) (output string, result *object.Result) {
	command := object.Command{Call: call}
	switch put := (&object.Put{ETag: operation.value}); operation.kind {
	case "source":
		h.source = operation.value
		return "", nil
	case "put":
		command.Put = put
	case "create":
		command.Put, put.Conditions.IfNoneMatch = put, "*"
	case "replace":
		command.Put, put.Conditions.IfMatch = put, "B"
	case "copy":
		if command.Put, put.ETag = put, h.source; h.source == "" {
			command.Put, command.FailCall = nil, object.ErrNoSuchKey
		}
	case "delete":
		command.Delete = &object.Delete{Items: []object.DeleteItem{{Key: h.key}}}
	case "tag":
		command.UpdateVersion = &object.UpdateVersion{ReplacesTags: true, Tags: []object.Tag{{Key: operation.value}}}
	case "upload":
		command.CreateUpload = &object.CreateUpload{}
	}
	switch result = call.CheckResult(h.apply(h.newCommand(h.key, command))); {
	case !isFinal(result):
		return unknownModelOutput, result
	case result.Error != nil:
		return result.Error.Code, result
	case operation.kind == "copy":
		return result.ETag, result
	}
	return "", result
}

func (h *retryHistory) addOperation(input keyOperation, output string, startTime, endTime int) {
	h.operations = append(h.operations, porcupine.Operation{Input: input, Output: output, Call: int64(startTime), Return: int64(endTime)})
}

func (h *retryHistory) readState() {
	state, n := keyState{source: h.source}, name{h.bucket.ID, h.key}
	v := view{reader: h.store, shard: testShard}
	if row := v.findObject(n); row != nil {
		if state.value = row.ETag; len(row.Attributes.Tags) > 0 {
			state.tag = row.Attributes.Tags[0].Key
		}
		if row.HasVersionID {
			state.versionCount++
		}
	}
	state.versionCount += len(slices.Collect(v.scanHistory(n, 0)))
	for range v.scan(tableUpload.makeNameKey(testShard, n), nil) {
		state.uploadCount++
	}
	require.NoError(h.t, v.err)
	h.addOperation(keyOperation{kind: "read", observed: state}, "true", h.step+2, h.step+3)
}

func (h *retryHistory) sendAttempt(callIndex int) {
	c := &h.calls[callIndex]
	if c.isWaiting || c.hasReturned || c.attemptCount == maxModelAttempts {
		return
	}
	if c.attemptCount++; c.attemptCount == 1 {
		c.startTime = h.step
	}
	c.isWaiting = true
	call := object.Call{SignedUnixMilli: h.clientTime.UnixMilli()}
	if copy(call.Key.ID[1:], h.key); !h.hasSharedID {
		call.Key.ID[0] = byte(callIndex)
	}
	h.requests = append(h.requests, modelRequest{callIndex, c.attemptCount, call})
	h.trace = append(h.trace, fmt.Sprintf("send %d.%d at %s", callIndex, c.attemptCount, h.clientTime.Format(time.TimeOnly)))
}

func (h *retryHistory) deliverRequest(request modelRequest) {
	kind, version := object.OtherAttemptWithSharedID, uint32(cluster.Version4)
	if request.attemptNumber == 1 {
		kind = object.FirstAttemptWithSharedID
	}
	// After the upgrade, some gateways still have an older map.
	if h.step < h.upgradeTime || h.upgradeTime > 0 && h.random.IntN(4) == 0 {
		version = cluster.Version3
	}
	if replayID := request.call.Key.ID; h.hasSharedID {
		replayID[0] = 1
		request.call.MarkSharedID(kind, version, replayID)
	}
	output, result := h.execute(h.operation, &request.call)
	if result.IsFromOtherAttempt {
		h.outcomeCounts[fmt.Sprint("shared=", h.hasSharedID, " final=", output != unknownModelOutput)]++
	}
	h.trace = append(h.trace, fmt.Sprintf("deliver %d.%d at version %d: %q", request.callIndex, request.attemptNumber, version, output))
	if c := &h.calls[request.callIndex]; c.isWaiting && c.attemptCount == request.attemptNumber {
		if c.isWaiting, c.hasReturned = false, output != unknownModelOutput; c.hasReturned {
			h.addOperation(h.operation, output, c.startTime, h.step+1)
			h.trace = append(h.trace, "returned")
		}
	}
	h.readState()
}

func (h *retryHistory) takeRequest() modelRequest {
	index := h.random.IntN(len(h.requests))
	request := h.requests[index]
	h.requests = slices.Delete(h.requests, index, index+1)
	return request
}

func (h *retryHistory) runOtherClient() {
	operation := []keyOperation{
		{kind: "put", value: "B"}, {kind: "put", value: "B"}, {kind: "delete"}, {kind: "tag", value: "other"},
		{kind: "source", value: "S"}, {kind: "source", value: "T"}, {kind: "source"},
	}[h.random.IntN(7)]
	if h.isLong && operation.kind == "put" && h.random.IntN(2) == 0 {
		operation.value = h.operation.value
	}
	output, _ := h.execute(operation, nil)
	h.addOperation(operation, output, h.step, h.step+1)
	h.trace = append(h.trace, operation.kind+" "+operation.value)
	h.readState()
}

func (h *retryHistory) run() {
	for h.step = 0; h.step < 4*retryStepCount; h.step += 4 {
		switch action, callIndex := h.random.IntN(12), h.random.IntN(len(h.calls)); {
		case action < 3:
			h.sendAttempt(callIndex)
		case action < 5:
			h.runOtherClient()
		case action == 5 && h.isLong && h.random.IntN(2) == 0:
			// A call that spans the pause would exceed the limit on the delay of a retry, so its client gives up.
			for index := range h.calls {
				if c := &h.calls[index]; c.attemptCount > 0 {
					c.attemptCount = maxModelAttempts
				}
			}
			h.now, h.clientTime = h.now.Add(16*time.Minute), h.clientTime.Add(16*time.Minute)
		case action == 5:
			h.clientTime = h.clientTime.Add(time.Duration([]int{1, 1, -1}[h.random.IntN(3)]) * time.Second)
		case action == 6:
			h.calls[callIndex].isWaiting = false
		case len(h.requests) == 0:
		case action == 7:
			h.takeRequest()
		case action == 8:
			h.requests = append(h.requests, h.requests[h.random.IntN(len(h.requests))])
		default:
			h.deliverRequest(h.takeRequest())
		}
	}
	for _, c := range h.calls {
		if c.attemptCount > 0 && !c.hasReturned {
			h.addOperation(h.operation, unknownModelOutput, c.startTime, math.MaxInt32)
		}
	}
}

func TestCallsAreLinearizableWhateverTheirIDsAndFaults(t *testing.T) {
	for _, versioning := range []cluster.Versioning{cluster.VersioningOff, cluster.VersioningEnabled} {
		for _, kind := range []string{"put", "create", "replace", "copy", "delete", "tag", "upload"} {
			t.Run(fmt.Sprint(kind, " versioning=", versioning), func(t *testing.T) {
				t.Parallel()
				f, outcomeCounts := newFixture(t), map[string]int{}
				f.setVersioning(versioning)
				specification := porcupine.Model{Init: func() any { return keyState{} }, Step: func(state, input, output any) (bool, any) {
					expected, next := input.(keyOperation).applyTo(state.(keyState), versioning == cluster.VersioningEnabled)
					return output == expected || output == unknownModelOutput, next
				}}
				for seed := range retryHistoryCount + longHistoryCount {
					h := &retryHistory{
						fixture: f, random: rand.New(rand.NewPCG(uint64(seed), uint64(kind[0]))), key: fmt.Sprint(seed), clientTime: f.now,
						operation: keyOperation{kind: kind, value: "A"}, hasSharedID: seed%8 != 0, outcomeCounts: outcomeCounts,
						isLong: seed >= retryHistoryCount,
					}
					if seed%8 == 1 {
						h.upgradeTime = h.random.IntN(4 * retryStepCount)
					}
					h.run()
					require.True(t, porcupine.CheckOperations(specification, h.operations), "seed %d:\n%s", seed, strings.Join(h.trace, "\n"))
				}
				t.Log(outcomeCounts)
				require.Zero(t, outcomeCounts["shared=false final=false"], "a retry with a unique ID always gets its result")
				if canRepeat := kind != "upload" && (versioning == cluster.VersioningOff || kind != "put" && kind != "delete"); canRepeat {
					require.Positive(t, outcomeCounts["shared=true final=true"])
				}
			})
		}
	}
}
