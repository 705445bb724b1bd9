package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

// windowModel is a queue, a window and a consumer that checks the order of each key.
type windowModel struct {
	t       *testing.T
	random  *rand.Rand
	window  *window
	now     time.Time
	queue   []*object.FeedEvent
	running []*object.FeedEvent
	// undelivered has the positions of each key in order.
	undelivered  map[string][]uint64
	lastPosition uint64
	attemptCount int
}

func newWindowModel(t *testing.T, seed uint64) *windowModel {
	return &windowModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), window: newWindow(hashObjectKey), now: time.Unix(1, 0), undelivered: map[string][]uint64{}}
}

func (m *windowModel) addEvent(key string) {
	m.lastPosition++
	m.queue, m.undelivered[key] = append(m.queue, &object.FeedEvent{Position: m.lastPosition, Key: key}), append(m.undelivered[key], m.lastPosition)
}

// step lets 10 ms pass, and ends some deliveries.
func (m *windowModel) step(isRefused func(*object.FeedEvent) bool) {
	w := m.window
	m.now = m.now.Add(10 * time.Millisecond)
	start, _ := slices.BinarySearchFunc(m.queue, w.readPosition+1, func(event *object.FeedEvent, position uint64) int { return int(event.Position) - int(position) })
	end := min(start+w.getFreeCount(), len(m.queue))
	if w.addEvents(m.queue[start:end], m.now); end == len(m.queue) {
		w.restartPassIfDue(m.now)
	}
	for event := w.startNext(m.now); event != nil; event = w.startNext(m.now) {
		require.Equal(m.t, m.undelivered[event.Key][0], event.Position, "key %q", event.Key)
		require.NotContains(m.t, m.running, event)
		m.running, m.attemptCount = append(m.running, event), m.attemptCount+1
	}
	require.LessOrEqual(m.t, len(m.running), maxRunningCount)
	require.LessOrEqual(m.t, len(w.known)-len(w.delivered), maxWindowEventCount)
	m.running = slices.DeleteFunc(m.running, func(event *object.FeedEvent) bool {
		switch {
		case m.random.IntN(4) == 0:
			return false
		case isRefused(event):
			w.recordFailure(event, false, m.now)
		default:
			w.recordSuccess(event)
			m.undelivered[event.Key] = m.undelivered[event.Key][1:]
		}
		return true
	})
	if delivered, _ := w.listUnacknowledged(); m.random.IntN(20) == 0 {
		m.queue = slices.DeleteFunc(m.queue, func(event *object.FeedEvent) bool { return slices.Contains(delivered, event.Position) })
		w.recordAcknowledgement(delivered)
	}
}

func refuseNothing(*object.FeedEvent) bool { return false }

func TestEachEventIsDeliveredOnceInTheOrderOfItsKey(t *testing.T) {
	for seed := range uint64(12) {
		m := newWindowModel(t, seed)
		keyCount := []int{1, 5, 5000}[seed%3]
		for range 8 {
			failurePercent, eventCount := []int{0, 10, 100}[m.random.IntN(3)], m.random.IntN(4)
			for range 100 {
				for range eventCount {
					m.addEvent(fmt.Sprint(m.random.IntN(keyCount)))
				}
				m.step(func(*object.FeedEvent) bool { return m.random.IntN(100) < failurePercent })
			}
		}
		for stepCount := 0; len(m.queue) > 0; stepCount++ {
			require.Less(t, stepCount, 10000, "seed %d", seed)
			m.step(refuseNothing)
		}
		for key, positions := range m.undelivered {
			require.Empty(t, positions, "key %q", key)
		}
	}
}

func TestBusyKeyDelaysNoOtherKey(t *testing.T) {
	m := newWindowModel(t, 1)
	for range 4 * maxWindowEventCount {
		m.addEvent("busy")
	}
	m.addEvent("other")
	for range 20 {
		m.step(refuseNothing)
	}
	require.Empty(t, m.undelivered["other"])
}

func TestDeadConsumerGetsOneAttemptPerRetryDelay(t *testing.T) {
	m := newWindowModel(t, 1)
	for index := range 5000 {
		m.addEvent(fmt.Sprint(index))
	}
	for range 6000 {
		m.step(func(*object.FeedEvent) bool { return true })
	}
	require.LessOrEqual(t, m.attemptCount, maxRunningCount+outageFailureCount+int(time.Minute/maxRetryDelay))
}

func TestRefusedEventsDelayANewerKeyByFewProbes(t *testing.T) {
	for _, refusedCount := range []int{60, 3000} {
		m := newWindowModel(t, 1)
		isRefused := func(event *object.FeedEvent) bool { return event.Key != "accepted" }
		for index := range refusedCount {
			m.addEvent(fmt.Sprint(index))
		}
		for range 3000 {
			m.step(isRefused)
		}
		m.addEvent("accepted")
		m.addEvent("last")
		// Two probes pass each window of events, and two each newer event.
		maxProbeCount := 2*(refusedCount/maxWindowEventCount+2) + 1
		for deadline := m.now.Add(time.Duration(maxProbeCount) * maxRetryDelay); m.now.Before(deadline); {
			m.step(isRefused)
		}
		require.Empty(t, m.undelivered["accepted"], "refusedCount %d", refusedCount)
	}
}
