package pace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// starveHost stops n for about half of the time, whatever its work. The stops have a lognormal duration with sigma.
func (n *node) starveHost(seed uint64, sigma float64) {
	random, stopTime, resumeTime := rand.New(rand.NewPCG(seed, 2)), time.Now(), time.Now()
	n.setSlowdown(func() float64 {
		for now := time.Now(); resumeTime.Before(now); {
			stopTime = resumeTime.Add(convertSeconds(0.02 * random.ExpFloat64()))
			resumeTime = stopTime.Add(convertSeconds(0.02 * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2)))
		}
		if time.Now().Before(stopTime) {
			return 1
		}
		return 1 + time.Until(resumeTime).Seconds()/0.003
	})
}

func TestStarvedHostStillFindsTheLimitOfItsDevice(t *testing.T) {
	for seed := range uint64(5) {
		runInBubble(t, fmt.Sprint(seed), func(t *testing.T) {
			n := startNode(t, seed, 200, 0.3, device{peakRate: 4 * gibibyte, sustainedRate: 200 * mebibyte, burstBytes: 40 * mebibyte})
			n.starveHost(seed, 1)
			time.Sleep(time.Minute)
			usual := n.takeQuantiles()
			duration, loaded := n.transfer(t, 12*gibibyte), n.takeQuantiles()
			t.Logf("%s; p50 and p99 from %v to %v", duration, usual, loaded)
			assert.Less(t, loaded[quantileP50], 2*usual[quantileP50])
			assert.Less(t, loaded[quantileP99], 2*usual[quantileP99])
		})
	}
}

func TestNoiseBeforeTheWorkDoesNotHideTheLimitOfTheDevice(t *testing.T) {
	for _, quietDuration := range []time.Duration{3 * time.Second, 20 * time.Second} {
		runInBubble(t, quietDuration.String(), func(t *testing.T) {
			n := startNode(t, 1, 200, 0.3, device{peakRate: 4 * gibibyte, sustainedRate: 200 * mebibyte, burstBytes: 40 * mebibyte})
			time.Sleep(2 * baselineDuration)
			usual := n.takeQuantiles()
			n.starveHost(1, 1.5)
			time.Sleep(time.Minute)
			n.setSlowdown(nil)
			time.Sleep(quietDuration)
			n.takeQuantiles()
			duration, loaded := n.transfer(t, 48*gibibyte), n.takeQuantiles()
			t.Logf("%s; p50 and p99 from %v to %v", duration, usual, loaded)
			assert.Less(t, loaded[quantileP99], 2*usual[quantileP99])
		})
	}
}
