package objstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// maxSeaweedFSPageSize is the largest max-keys that works: the server adds 2 to it in 16 bits.
const maxSeaweedFSPageSize = 1<<16 - 3

// directoryTokenPrefix marks the continuation tokens of filterDirectory.
const directoryTokenPrefix = "directory:"

type listingPage struct {
	objects        []ObjectInfo
	subdirectories []string
	nextToken      string
	// lastName is the last name of the response, or the request's token if it has none.
	lastName        string
	isFromSeaweedFS bool
}

// List implements Store. A directory bucket refuses a prefix that does not end in a slash, so its directory is listed instead.
func (s *S3) List(prefix, token string, deadline time.Time) ([]ObjectInfo, string, error) {
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	if prefix == "" || strings.HasSuffix(prefix, "/") {
		return s.listPrefix(ctx, prefix, token)
	}
	if directoryToken, isFound := strings.CutPrefix(token, directoryTokenPrefix); isFound || token == "" && s.isDirectoryBucket.Load() {
		return s.filterDirectory(ctx, prefix, directoryToken)
	}
	objects, nextToken, err := s.listPrefix(ctx, prefix, token)
	apiError, hasCode := errors.AsType[smithy.APIError](err)
	if token == "" && hasCode && slices.Contains([]string{"InvalidRequest", "InvalidArgument"}, apiError.ErrorCode()) {
		if objects, nextToken, err = s.filterDirectory(ctx, prefix, ""); err == nil {
			s.isDirectoryBucket.Store(true)
		}
	}
	return objects, nextToken, err
}

// filterDirectory returns the objects with the prefix in one page of its directory. It omits subdirectories, which can
// hold all data of a cluster, and fails if one has the prefix.
func (s *S3) filterDirectory(ctx context.Context, prefix, token string) ([]ObjectInfo, string, error) {
	directory, _ := path.Split(prefix)
	page, err := s.requestPage(ctx, &s3.ListObjectsV2Input{Prefix: &directory, Delimiter: aws.String("/")}, token)
	for _, subdirectory := range page.subdirectories {
		if strings.HasPrefix(subdirectory, prefix) {
			return nil, "", fmt.Errorf("the bucket cannot list prefix %q, which includes directory %q", prefix, subdirectory)
		}
	}
	if page.nextToken != "" {
		page.nextToken = directoryTokenPrefix + page.nextToken
	}
	return slices.DeleteFunc(page.objects, func(object ObjectInfo) bool { return !strings.HasPrefix(object.Name, prefix) }), page.nextToken, err
}

// listPrefix returns one page of the objects with the prefix.
//
// SeaweedFS reads max-keys + 2 directory entries for a page, and reports the end of the listing if delete markers
// were among them. Its last page is therefore requested again at the largest size. If that adds names, the listing
// continues after them: the server accepts a name as a continuation token.
func (s *S3) listPrefix(ctx context.Context, prefix, token string) ([]ObjectInfo, string, error) {
	page, err := s.requestPage(ctx, &s3.ListObjectsV2Input{Prefix: &prefix}, token)
	if err != nil || page.nextToken != "" || !page.isFromSeaweedFS {
		return page.objects, page.nextToken, err
	}
	largest, err := s.requestPage(ctx, &s3.ListObjectsV2Input{Prefix: &prefix, MaxKeys: aws.Int32(maxSeaweedFSPageSize)}, token)
	if largest.nextToken == "" && largest.lastName != page.lastName {
		largest.nextToken = largest.lastName
	}
	return largest.objects, largest.nextToken, err
}

// requestPage sends one request.
func (s *S3) requestPage(ctx context.Context, input *s3.ListObjectsV2Input, token string) (listingPage, error) {
	input.Bucket = &s.config.Bucket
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
	for _, subdirectory := range output.CommonPrefixes {
		page.subdirectories = append(page.subdirectories, aws.ToString(subdirectory.Prefix))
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
