package object

import "net/http"

// ErrInsufficientStorage has a status that SDKs do not retry.
var ErrInsufficientStorage = &Error{
	Code: "InsufficientStorage", HTTPStatus: http.StatusInsufficientStorage,
	Message: "The disks of the object's replicas are full. Delete objects or add capacity.",
}
