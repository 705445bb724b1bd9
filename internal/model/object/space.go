package object

import "net/http"

// ErrInsufficientStorage has a status that SDKs do not retry.
var ErrInsufficientStorage = &Error{
	Code: "InsufficientStorage", HTTPStatus: http.StatusInsufficientStorage,
	Message: "The disks of the object's replicas are full. Delete objects or add capacity.",
}

// ErrNoSpaceForDeletes is a leader's refusal of a delete that it has not proposed.
var ErrNoSpaceForDeletes = ErrServiceUnavailable.WithMessage("A metadata volume has no space for more deletes until earlier ones are compacted or space is freed.")

// IsDeleteSpaceRefusal reports whether e, which may be nil, is ErrNoSpaceForDeletes. Only its message tells that from other errors with its code.
func (e *Error) IsDeleteSpaceRefusal() bool {
	return e != nil && e.Message == ErrNoSpaceForDeletes.Message
}
