//go:build !linux

package buffer

import "errors"

func collapsePages([]byte) error { return errors.ErrUnsupported }
