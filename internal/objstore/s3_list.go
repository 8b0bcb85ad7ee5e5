package objstore

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// maxSeaweedFSPageSize is the largest max-keys that works: the server adds 2 to it in 16 bits.
const maxSeaweedFSPageSize = 1<<16 - 3

type listingPage struct {
	objects   []ObjectInfo
	nextToken string
	// lastName is the last name of the response, or the request's token if it has none.
	lastName        string
	isFromSeaweedFS bool
}

// List implements Store.
//
// SeaweedFS reads max-keys + 2 directory entries for a page, and reports the end of the listing if delete markers
// were among them. Its last page is therefore requested again at the largest size. If that adds names, the listing
// continues after them: the server accepts a name as a continuation token.
func (s *S3) List(prefix, token string, deadline time.Time) ([]ObjectInfo, string, error) {
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	page, err := s.requestPage(ctx, prefix, token, nil)
	if err != nil || page.nextToken != "" || !page.isFromSeaweedFS {
		return page.objects, page.nextToken, err
	}
	largest, err := s.requestPage(ctx, prefix, token, aws.Int32(maxSeaweedFSPageSize))
	if largest.nextToken == "" && largest.lastName != page.lastName {
		largest.nextToken = largest.lastName
	}
	return largest.objects, largest.nextToken, err
}

// requestPage sends one request. A nil maxKeys selects the server's default.
func (s *S3) requestPage(ctx context.Context, prefix, token string, maxKeys *int32) (listingPage, error) {
	input := &s3.ListObjectsV2Input{Bucket: &s.config.Bucket, Prefix: &prefix, MaxKeys: maxKeys}
	if token != "" {
		input.ContinuationToken = &token
	}
	output, err := s.client.ListObjectsV2(ctx, input)
	if err != nil {
		return listingPage{}, s.classifyError(err)
	}
	page := listingPage{objects: make([]ObjectInfo, len(output.Contents)), lastName: token}
	for i, object := range output.Contents {
		page.lastName = aws.ToString(object.Key)
		page.objects[i] = ObjectInfo{Name: page.lastName, Size: aws.ToInt64(object.Size)}
	}
	response, hasResponse := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
	if page.isFromSeaweedFS = hasResponse && strings.HasPrefix(response.Header.Get("Server"), "SeaweedFS"); page.isFromSeaweedFS {
		// In a versioned bucket, the page after a name repeats that name.
		page.objects = slices.DeleteFunc(page.objects, func(object ObjectInfo) bool { return object.Name == token })
	}
	if aws.ToBool(output.IsTruncated) {
		if page.nextToken = aws.ToString(output.NextContinuationToken); page.nextToken == "" {
			return listingPage{}, errors.New("truncated listing has no continuation token")
		}
	}
	return page, nil
}
