package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// DefaultRegion is the region of an S3Config that names none.
const DefaultRegion = "us-east-1"

// maxUnsizedBytes bounds a read whose length the caller does not know.
const maxUnsizedBytes = 1 << 30

// maxDigestProbeBytes bounds the puts whose ETag is compared with their MD5 digest, which is slow to compute.
const maxDigestProbeBytes = 16 << 10

// S3Config locates a bucket.
type S3Config struct {
	// Endpoint is the URL of an S3-compatible server, or empty for Amazon S3. OpenBucket also takes a comma-separated list of shards.
	Endpoint string
	Bucket   string
	Region   string
	// UsePathStyle puts the bucket in the URL's path instead of its host name.
	UsePathStyle bool
	// StorageClass is empty for the bucket's default.
	StorageClass         string
	AccessKey, SecretKey string
	// SessionToken belongs to static keys that are temporary.
	SessionToken string
	// KMSKey, if set, is the ID or ARN of the key with which the server must encrypt each put (SSE-KMS).
	KMSKey string
	// UseDefaultCredentials selects the AWS SDK's credential chain, which ends at the instance metadata service, in place of static keys.
	UseDefaultCredentials bool
	// CAPath, if set, names a PEM file whose certificates replace the system's authorities.
	CAPath string
	// MaxIdleConnectionCount, unless it is zero, lowers the bound of 512 idle connections in each of an endpoint's two
	// pools. OpenBucket divides it among the endpoints.
	MaxIdleConnectionCount int
}

// loadAuthorities returns nil for the system's authorities.
func (c S3Config) loadAuthorities() (*x509.CertPool, error) {
	if c.CAPath == "" {
		return nil, nil
	}
	data, err := os.ReadFile(c.CAPath)
	if err != nil {
		return nil, fmt.Errorf("read the S3 CA file: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(bytes.TrimPrefix(data, []byte("\ufeff"))) {
		return nil, fmt.Errorf("the S3 CA file %s holds no PEM certificate", c.CAPath)
	}
	return pool, nil
}

// Validate returns an error that names the first missing or malformed value.
func (c S3Config) Validate() error {
	for text := range strings.SplitSeq(c.Endpoint, ",") {
		endpoint, err := url.Parse(text)
		if c.Endpoint != "" && (err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return fmt.Errorf("S3 endpoint %q is not an http:// or https:// URL", text)
		}
	}
	storageClass := types.StorageClass(c.StorageClass)
	switch {
	case c.Bucket == "":
		return errors.New("the S3 bucket name is empty")
	case strings.Contains(c.Bucket, "://"):
		return fmt.Errorf("the S3 bucket is %q, expected a name instead of a URL", c.Bucket)
	case c.UseDefaultCredentials && c.AccessKey+c.SecretKey+c.SessionToken != "":
		return errors.New("static S3 keys and the default credential chain exclude each other")
	case !c.UseDefaultCredentials && (c.AccessKey == "" || c.SecretKey == ""):
		return errors.New("S3 needs both an access key and a secret key, or the default credential chain: set --s3-access-key and --s3-secret-key, or --s3-default-credentials")
	case strings.ContainsFunc(c.SessionToken, unicode.IsSpace):
		return errors.New("the S3 session token contains white space")
	case strings.ContainsFunc(c.KMSKey, unicode.IsSpace):
		return fmt.Errorf("the KMS key %q contains white space", c.KMSKey)
	case slices.Contains([]types.StorageClass{types.StorageClassGlacier, types.StorageClassDeepArchive}, storageClass):
		return fmt.Errorf("S3 storage class %q cannot be read without a restore", c.StorageClass)
	}
	_, err := c.loadAuthorities()
	return err
}

// Bucket is a Store that can check its configuration.
type Bucket interface {
	Store
	// CheckBucket returns an error that wraps ErrMisconfigured for a wrong setting, and any other error if the store is unavailable.
	CheckBucket(deadline time.Time) error
}

// OpenBucket returns an S3, or a Sharded if config.Endpoint lists several URLs. It sends no request.
func OpenBucket(scheduler sched.Scheduler, config S3Config) (Bucket, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	var shards []Store
	endpoints := strings.Split(config.Endpoint, ",")
	config.MaxIdleConnectionCount = (config.MaxIdleConnectionCount + len(endpoints) - 1) / len(endpoints)
	for _, config.Endpoint = range endpoints {
		shard, err := NewS3(config)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard)
	}
	if len(shards) == 1 {
		return shards[0].(*S3), nil
	}
	return NewSharded(scheduler, shards), nil
}

// S3 is the Store for Amazon S3 and compatible servers.
type S3 struct {
	config    S3Config
	client    *s3.Client
	transport *s3Transport
	signed    *signedRequests
	pace      PaceFunc // may be nil

	recordVersions *recordVersions
	conditions     *conditionState
	lifecycle      *lifecycleCache
	// hasMD5Versions is set if the ETag of the last small put was the MD5 digest of its body.
	hasMD5Versions *atomic.Bool
	// isDirectoryBucket is set once the server has listed a directory after it refused a prefix within it.
	isDirectoryBucket *atomic.Bool
}

// NewS3 returns a Store for the bucket. It sends no request.
func NewS3(config S3Config) (*S3, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	authorities, err := config.loadAuthorities()
	if err != nil {
		return nil, err
	}
	transport := newS3Transport(authorities, min(cmp.Or(config.MaxIdleConnectionCount, maxWindow), maxWindow))
	options := s3.Options{
		Region:       config.Region,
		UsePathStyle: config.UsePathStyle,
		Credentials:  credentials.NewStaticCredentialsProvider(config.AccessKey, config.SecretKey, config.SessionToken),
		// Client retries instead: once the SDK's retry quota is spent, it fails calls without backoff.
		Retryer: aws.NopRetryer{},
		// The SDK's automatic checksums use trailers, which some compatible servers reject. Puts carry a checksum header instead.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		// "Expect: 100-continue" would cost a round trip per upload.
		ContinueHeaderThresholdBytes: -1,
		HTTPClient:                   transport,
		APIOptions:                   []func(*middleware.Stack) error{excludeEncodingFromSignature},
	}
	if config.Endpoint != "" {
		options.BaseEndpoint = &config.Endpoint
	}
	if config.UseDefaultCredentials {
		defaults, err := awsconfig.LoadDefaultConfig(context.Background(), awsconfig.WithRegion(config.Region))
		if err != nil {
			return nil, fmt.Errorf("load the default AWS configuration: %w", err)
		}
		options.Credentials, options.Region = defaults.Credentials, defaults.Region
	}
	options.Region = cmp.Or(options.Region, DefaultRegion)
	return &S3{
		config: config, client: s3.New(options), transport: transport,
		signed: new(signedRequests), hasMD5Versions: new(atomic.Bool), recordVersions: new(recordVersions),
		isDirectoryBucket: new(atomic.Bool), lifecycle: new(lifecycleCache),
		conditions: &conditionState{probeName: ConditionProbeName},
	}, nil
}

// excludeEncodingFromSignature sets Accept-Encoding after signing. GCS rewrites that header before it checks the signature.
func excludeEncodingFromSignature(stack *middleware.Stack) error {
	setEncoding, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(setEncoding, middleware.After)
}

// CheckBucket makes one list request, and tests conditional puts. An error that wraps ErrMisconfigured names the wrong setting;
// any other error means that the store is unavailable, which must not keep a node from starting.
func (s *S3) CheckBucket(deadline time.Time) error {
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	// HeadBucket would do, but a HEAD response has no body to carry the error code.
	_, err := s.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &s.config.Bucket, MaxKeys: aws.Int32(1)})
	if err != nil {
		return s.classifyError(err)
	}
	// A node whose puts fail for another reason can still read, and its first conditional put repeats the check.
	if err := s.admitConditionalPut(deadline); errors.Is(err, ErrConditionsIgnored) {
		return err
	}
	return nil
}

// Put implements Store.
func (s *S3) Put(name string, data []byte, deadline time.Time) error {
	return s.putObject(&s3.PutObjectInput{Key: &name}, putBody{data, codec.ComputeChecksum(data)}, deadline)
}

// PutIfVersion implements Store.
func (s *S3) PutIfVersion(name string, data []byte, expected Version, deadline time.Time) error {
	return s.putBodyIfVersion(name, putBody{data, codec.ComputeChecksum(data)}, expected, deadline)
}

func (s *S3) putBodyIfVersion(name string, body putBody, expected Version, deadline time.Time) error {
	if err := s.admitConditionalPut(deadline); err != nil {
		return err
	}
	return s.sendConditionalPut(name, body, expected, deadline)
}

func (s *S3) sendConditionalPut(name string, body putBody, expected Version, deadline time.Time) error {
	// Amazon S3 takes an ETag with or without its quotes, and Ceph only without.
	input := &s3.PutObjectInput{Key: &name, IfMatch: aws.String(strings.Trim(string(expected), `"`))}
	if expected == VersionAbsent {
		input.IfMatch, input.IfNoneMatch = nil, aws.String("*")
	}
	err := s.putObject(input, body, deadline)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: it no longer exists", ErrConflict)
	}
	return err
}

func (s *S3) putObject(input *s3.PutObjectInput, content putBody, deadline time.Time) error {
	data := content.data
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	body := &revocableReader{reader: bytes.NewReader(data)}
	defer body.revokeAccess()
	input.Bucket, input.StorageClass = &s.config.Bucket, types.StorageClass(s.config.StorageClass)
	if recordPattern.MatchString(*input.Key) || *input.Key == s.conditions.probeName {
		input.StorageClass = ""
	}
	if s.config.KMSKey != "" {
		// Without a bucket key, every GET would also be a request to KMS.
		input.ServerSideEncryption, input.SSEKMSKeyId, input.BucketKeyEnabled = types.ServerSideEncryptionAwsKms, &s.config.KMSKey, aws.Bool(true)
	}
	previousID := s.recordVersions.getVersionID(*input.Key)
	input.Body = struct {
		io.Reader
		io.Seeker
	}{&pacedReader{Reader: body, pace: s.pace}, body}
	input.ContentLength = aws.Int64(int64(len(data)))
	input.ChecksumCRC32C = aws.String(FormatChecksum(content.checksum))
	// The signed checksum header covers the body, so the signature need not hash it too.
	output, err := s.client.PutObject(ctx, input, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	if err != nil {
		return s.classifyError(err)
	}
	s.replaceRecordVersion(*input.Key, previousID, aws.ToString(output.VersionId))
	if len(data) <= maxDigestProbeBytes {
		s.hasMD5Versions.Store(Version(aws.ToString(output.ETag)).isDigestOf(data))
	}
	if s.config.KMSKey != "" && output.ServerSideEncryption != types.ServerSideEncryptionAwsKms {
		return fmt.Errorf("%w: the server ignored --s3-kms-key: it reports the encryption %q", ErrMisconfigured, output.ServerSideEncryption)
	}
	return nil
}

// FormatChecksum returns a CRC-32C as the x-amz-checksum-crc32c header carries it.
func FormatChecksum(checksum uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum))
}

// Get implements Store.
func (s *S3) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	return s.getInto(nil, name, offset, length, deadline)
}

func (s *S3) getInto(buffer []byte, name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if length == 0 {
		// HTTP has no empty range.
		_, err := s.GetAttributes(name, deadline)
		return nil, err
	}
	if length > 0 {
		if data, err := s.getExtent(buffer, name, offset, length, deadline); !errors.Is(err, errNeedsSDK) {
			return data, err
		}
	}
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	input := &s3.GetObjectInput{Bucket: &s.config.Bucket, Key: &name}
	if length > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	} else if offset > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-", offset))
	}
	output, err := s.client.GetObject(ctx, input)
	if err != nil {
		return nil, s.classifyError(err)
	}
	defer output.Body.Close()
	size := aws.ToInt64(output.ContentLength)
	switch {
	case output.ContentLength == nil || size < 0:
		return nil, errors.New("GET response has no Content-Length")
	case size < length:
		return nil, fmt.Errorf("%w: only %d bytes follow the offset", ErrTruncated, size)
	case offset > 0 && output.ContentRange == nil || length > 0 && size > length:
		return nil, fmt.Errorf("server ignored range %q and sent %d bytes", *input.Range, size)
	case length < 0 && size > maxUnsizedBytes:
		return nil, fmt.Errorf("object of %d bytes exceeds the limit of %d for a read without a length", size, maxUnsizedBytes)
	}
	return s.readBody(nil, output.Body, size)
}

// GetAttributes implements Store.
func (s *S3) GetAttributes(name string, deadline time.Time) (Attributes, error) {
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	output, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.config.Bucket, Key: &name, ChecksumMode: types.ChecksumModeEnabled})
	if err != nil {
		return Attributes{}, s.classifyError(err)
	}
	attributes := Attributes{Size: aws.ToInt64(output.ContentLength), Version: Version(aws.ToString(output.ETag))}
	// An object with another encryption, or one of a multipart upload, can have an opaque ETag on any server.
	attributes.HasMD5Version = s.hasMD5Versions.Load() &&
		cmp.Or(output.ServerSideEncryption, types.ServerSideEncryptionAes256) == types.ServerSideEncryptionAes256 &&
		!strings.Contains(string(attributes.Version), "-")
	attributes.ServerTime, _ = awsmiddleware.GetServerTime(output.ResultMetadata)
	attributes.IsVersioned = cmp.Or(aws.ToString(output.VersionId), "null") != "null"
	attributes.Expiration = s.getExpiration(ctx, name, aws.ToString(output.Expiration), attributes.IsVersioned)
	if checksum, err := base64.StdEncoding.DecodeString(aws.ToString(output.ChecksumCRC32C)); err == nil && len(checksum) == 4 {
		attributes.Checksum, attributes.HasChecksum = binary.BigEndian.Uint32(checksum), true
	}
	return attributes, nil
}

// Delete implements Store.
func (s *S3) Delete(names []string, deadline time.Time) error {
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	identifiers := make([]types.ObjectIdentifier, len(names))
	for i := range names {
		identifiers[i].Key = &names[i]
	}
	input := &s3.DeleteObjectsInput{Bucket: &s.config.Bucket, Delete: &types.Delete{Objects: identifiers, Quiet: aws.Bool(true)}}
	// The SDK sends only a CRC, and older servers require Content-MD5.
	output, err := s.client.DeleteObjects(ctx, input, s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware))
	if err != nil {
		return s.classifyError(err)
	}
	// S3 reports per-object failures in a 200 response.
	var failures []DeleteFailure
	for _, failure := range output.Errors {
		name := aws.ToString(failure.Key)
		err := s.classifyError(&smithy.GenericAPIError{Code: aws.ToString(failure.Code), Message: aws.ToString(failure.Message)})
		if !slices.Contains(names, name) {
			// The response has no checksum, and a retry must not delete another object.
			return fmt.Errorf("the response has code %q for object %q, which the request did not name", aws.ToString(failure.Code), name)
		} else if !errors.Is(err, ErrNotFound) {
			failures = append(failures, DeleteFailure{name, err})
		}
	}
	return newDeleteError(failures)
}

func newRequestContext(deadline time.Time) (context.Context, context.CancelFunc) {
	if deadline.IsZero() {
		return context.WithTimeout(context.Background(), defaultCallTimeout)
	}
	return context.WithDeadline(context.Background(), deadline)
}
