package nodeapi

import "errors"

// ErrHotCopiesDiffer is wrapped by the result of a comparison of a replica's uploaded hot tables with the bucket.
var ErrHotCopiesDiffer = errors.New("the hot copies differ from the bucket")

// ErrCannotCompare is wrapped by that result if it needs a damaged table that the replica's copies cannot rebuild.
var ErrCannotCompare = errors.New("the comparison needs a table that cannot be rebuilt")
