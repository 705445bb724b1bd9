package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// clockSampleTime exceeds the interval at which the nodes read each other's clocks.
const clockSampleTime = 6 * time.Second

// expiryStage is the state of the deadline bucket once all clocks are ahead by offset. A schedule starts at midnight,
// and the rule's periods of one day end at the second midnight after their start.
type expiryStage struct {
	offset                                time.Duration
	isCurrentExpired, isNoncurrentExpired bool
}

// checkDeadlinesEnd advances all clocks in stages, so it must be the last check.
func (w *deadlineWorkload) checkDeadlinesEnd() error {
	if w.schedule.cluster.Seed%(2*expiryCheckRatio) != 2 {
		return nil
	}
	for _, stage := range []expiryStage{{day * 3 / 2, false, false}, {day * 5 / 2, true, false}, {day * 9 / 2, true, true}} {
		// A new process scans when it first leads. The second crash interrupts those scans.
		for _, machine := range w.cluster.ListMachines() {
			machine.Kill()
			machine.SetClockOffset(stage.offset)
		}
		async.Sleep(w.ctx, drawDuration(w.random, restartInterval, clockSampleTime))
		choose(w.random, w.listHosts()...).CutPower(0)
		async.Sleep(w.ctx, clockSampleTime)
		if err := errors.Join(w.waitForStage(stage), w.deleteVersions(stage)); err != nil {
			return fmt.Errorf("%s after the start: %w", stage.offset, err)
		}
	}
	return nil
}

func (w *deadlineWorkload) waitForStage(stage expiryStage) (err error) {
	ctx, cancel := context.WithTimeout(w.ctx, expiryTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, time.Second, func() bool {
		err = w.checkStage(stage)
		return err == nil
	})
	return err
}

func (s expiryStage) isRetained(v *retainedVersion) bool {
	return v.retentionEnd.After(time.Now().Add(s.offset))
}

func (w *deadlineWorkload) checkStage(stage expiryStage) error {
	response, err := w.send(http.MethodGet, "?uploads", nil, nil)
	if err == nil && strings.Contains(string(response.Body), pendingUploadKey) == stage.isCurrentExpired {
		err = fmt.Errorf("the uploads are %s, expected their expiry to be %t", response.Body, stage.isCurrentExpired)
	}
	for _, v := range w.versions {
		err = errors.Join(err, w.checkPresence(v.key, !v.isDeleted && !stage.isCurrentExpired, "NoSuchKey"),
			w.checkPresence(v.getTarget(), !v.isDeleted && (!stage.isNoncurrentExpired || stage.isRetained(v)), "NoSuchVersion"))
	}
	return err
}

func (w *deadlineWorkload) checkPresence(target string, isExpected bool, absenceCode string) error {
	_, err := w.send(http.MethodGet, target, nil, nil)
	if isExpected {
		return err
	}
	return checkRefusal("GET "+target, err, absenceCode)
}

// deleteVersions tries a third of the versions. Exactly those whose retention has ended can be deleted.
func (w *deadlineWorkload) deleteVersions(stage expiryStage) error {
	for _, v := range w.versions {
		if w.random.IntN(3) > 0 {
			continue
		}
		_, err := w.send(http.MethodDelete, v.getTarget(), nil, nil)
		if v.isDeleted = !stage.isRetained(v); !v.isDeleted {
			err = checkRefusal("deletion of retained version of "+v.key, err, "AccessDenied")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
