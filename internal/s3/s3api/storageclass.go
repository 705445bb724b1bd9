package s3api

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// maxTransitionCount bounds each kind of transition in one rule. S3 has that many classes to which a rule can move.
const maxTransitionCount = 6

var errInvalidStorageClass = newError("InvalidStorageClass", http.StatusBadRequest, "The storage class is unknown.")

// findStorageClass returns the default class for an empty name.
func findStorageClass(name string) (object.StorageClass, error) {
	class, isKnown := object.ParseStorageClass(strings.ToUpper(name))
	if !isKnown && name != "" {
		return class, errInvalidStorageClass.WithMessage("Storage class %.100q is unknown, expected %s or %s.", name, object.ClassStandard, object.ClassCoded)
	}
	return class, nil
}

func checkStorageClass(_, value string) error {
	_, err := findStorageClass(value)
	return err
}

// parseStorageClass is findStorageClass for a request that stores the class.
func (r *request) parseStorageClass(name string) (object.StorageClass, error) {
	class, err := findStorageClass(name)
	if class != object.ClassStandard {
		err = r.checkClusterVersion(cluster.Version5, "The storage class "+class.String())
	}
	return class, err
}

type transitionAction struct {
	Days         *int
	Date         *string
	StorageClass string
}

type noncurrentTransitionAction struct {
	NoncurrentDays          *int
	NewerNoncurrentVersions int `xml:",omitempty"`
	StorageClass            string
}

func (l *lifecycleRule) parseTransitions(rule *cluster.LifecycleRule) (err error) {
	if count := max(len(l.Transitions), len(l.NoncurrentTransitions)); count > maxTransitionCount {
		return object.ErrInvalidRequest.WithMessage("Rule %q has %d transitions of one kind, expected at most %d.", rule.ID, count, maxTransitionCount)
	}
	for _, action := range l.Transitions {
		transition := cluster.LifecycleTransition{Days: getOrZero(action.Days), ClassName: action.StorageClass}
		if countTrue(action.Days != nil, action.Date != nil) != 1 {
			return errMalformedXML.WithMessage("A Transition of rule %q needs one of Days and Date.", rule.ID)
		} else if action.Date != nil {
			transition.UnixMilli, err = parseLifecycleDate(*action.Date)
		}
		if err := cmp.Or(err, addTransition(rule, transition)); err != nil {
			return err
		}
	}
	for _, action := range l.NoncurrentTransitions {
		if action.NoncurrentDays == nil {
			return errMalformedXML.WithMessage("A NoncurrentVersionTransition of rule %q has no NoncurrentDays.", rule.ID)
		}
		if err := addTransition(rule, cluster.LifecycleTransition{
			Days: *action.NoncurrentDays, IsNoncurrent: true, NewerNoncurrentVersions: action.NewerNoncurrentVersions, ClassName: action.StorageClass,
		}); err != nil {
			return err
		}
	}
	return nil
}

func addTransition(rule *cluster.LifecycleRule, transition cluster.LifecycleTransition) error {
	switch class, _ := object.ParseStorageClass(transition.ClassName); {
	case class != object.ClassCoded:
		return errInvalidStorageClass.WithMessage("Rule %q has a transition to the storage class %.100q, expected %s.", rule.ID, transition.ClassName, object.ClassCoded)
	case transition.Days < 0 || transition.Days > maxLifecycleDays:
		return object.ErrInvalidArgument.WithMessage("A transition of rule %q has %d days, expected 0 to %d.", rule.ID, transition.Days, maxLifecycleDays)
	case transition.NewerNoncurrentVersions < 0:
		return object.ErrInvalidArgument.WithMessage("NewerNoncurrentVersions of rule %q is negative.", rule.ID)
	}
	rule.Transitions = append(rule.Transitions, transition)
	return nil
}

func (l *lifecycleRule) describeTransitions(transitions []cluster.LifecycleTransition) {
	for _, transition := range transitions {
		switch {
		case transition.IsNoncurrent:
			l.NoncurrentTransitions = append(l.NoncurrentTransitions, noncurrentTransitionAction{&transition.Days, transition.NewerNoncurrentVersions, transition.ClassName})
		case transition.UnixMilli != 0:
			l.Transitions = append(l.Transitions, transitionAction{Date: new(formatISOTime(transition.UnixMilli)), StorageClass: transition.ClassName})
		default:
			l.Transitions = append(l.Transitions, transitionAction{Days: &transition.Days, StorageClass: transition.ClassName})
		}
	}
}
