package node

import (
	"errors"
	"time"
)

// readBirthTime returns errors.ErrUnsupported, because macOS lets a copy keep the birth time of its original.
func readBirthTime(string) (time.Time, error) { return time.Time{}, errors.ErrUnsupported }
