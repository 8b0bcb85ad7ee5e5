package objstore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

const (
	// normalP99 is the 99th percentile of the standard normal distribution.
	normalP99 = 2.3263478740408408
	// maxWriteDelay bounds how long after its failure a put with OutcomeDelayedWrite lands.
	maxWriteDelay = 5 * time.Second
)

// Faults is the misbehaviour of a stand-in store. The zero value is a healthy store without latency.
type Faults struct {
	// IsDown drops every request.
	IsDown bool `json:"down"`
	// LatencyP50 and LatencyP99 fix a log-normal time to first byte. A zero LatencyP99 makes it constant.
	LatencyP50 time.Duration `json:"latency_p50_ns"`
	LatencyP99 time.Duration `json:"latency_p99_ns"`
	// ErrorRate is the share of requests that fail with no effect.
	ErrorRate float64 `json:"error_rate"`
	// PartialWriteRate is the share of puts and gets that get one of the partial outcomes.
	PartialWriteRate float64 `json:"partial_write_rate"`
	// Throttle is the number of requests per second above which requests are refused. Zero means no limit.
	Throttle int `json:"throttle"`
	// CorruptedNamePart, if set, flips the same bit in every get of each object whose name contains it.
	CorruptedNamePart string `json:"corrupted_name_part,omitempty"`
	// OmitsChecksums leaves the CRC-32C out of an object's attributes, as some servers do.
	OmitsChecksums bool `json:"omits_checksums,omitempty"`
	// ExpiringNamePart, if set, announces an expiration for each object whose name contains it. Nothing is deleted.
	ExpiringNamePart string `json:"expiring_name_part,omitempty"`
	ProtocolFaults
}

// ProtocolFaults are the faults that only s3sim has, since they concern the S3 protocol.
type ProtocolFaults struct {
	// FailsOpenConnections answers 503 on the connections that were in use before the faults were set.
	FailsOpenConnections bool `json:"fails_open_connections,omitempty"`
	// ThrottledNamePart, if set, answers SlowDown for each object whose name contains it.
	ThrottledNamePart string `json:"throttled_name_part,omitempty"`
	// UndeletableNamePart, if set, makes a bulk delete report AccessDenied for each object whose name contains it.
	UndeletableNamePart string `json:"undeletable_name_part,omitempty"`
	// IsTokenExpired answers ExpiredToken to each request with a session token.
	IsTokenExpired bool `json:"token_expired,omitempty"`
	// RequiredKMSKey, if set, denies each put that does not name it, as a bucket policy can.
	RequiredKMSKey string `json:"required_kms_key,omitempty"`
	// IsKMSKeyDisabled answers KMS.DisabledException to every put and get.
	IsKMSKeyDisabled bool `json:"kms_key_disabled,omitempty"`
	// IsDirectoryBucket refuses to list a prefix that does not end in a slash.
	IsDirectoryBucket bool `json:"directory_bucket,omitempty"`
	// IgnoresIfMatch and IgnoresIfNoneMatch store a put whatever that header says.
	IgnoresIfMatch     bool `json:"ignores_if_match,omitempty"`
	IgnoresIfNoneMatch bool `json:"ignores_if_none_match,omitempty"`
	// ConflictRate is the share of conditional puts that get 409 ConditionalRequestConflict, and have no effect.
	ConflictRate float64 `json:"conflict_rate,omitempty"`
	// ClockSkew is added to the server's clock. A request that was signed over 15 minutes from that time is refused.
	ClockSkew time.Duration `json:"clock_skew_ns,omitempty"`
}

// Validate returns an error that names the first value out of range.
func (f Faults) Validate() error {
	switch {
	case f.LatencyP50 < 0:
		return fmt.Errorf("latency p50 %v is negative", f.LatencyP50)
	case f.LatencyP99 != 0 && (f.LatencyP50 == 0 || f.LatencyP99 < f.LatencyP50):
		return fmt.Errorf("latency p99 %v needs a positive latency p50 that is not above it, got %v", f.LatencyP99, f.LatencyP50)
	case !(f.ErrorRate >= 0 && f.ErrorRate <= 1):
		return fmt.Errorf("error rate %v is not between 0 and 1", f.ErrorRate)
	case !(f.PartialWriteRate >= 0 && f.PartialWriteRate <= 1):
		return fmt.Errorf("partial write rate %v is not between 0 and 1", f.PartialWriteRate)
	case !(f.ConflictRate >= 0 && f.ConflictRate <= 1):
		return fmt.Errorf("conflict rate %v is not between 0 and 1", f.ConflictRate)
	case f.Throttle < 0:
		return fmt.Errorf("throttle %d is negative", f.Throttle)
	}
	return nil
}

// Outcome is what a stand-in store does with one request.
type Outcome uint8

// The outcomes from OutcomeTruncatedObject on are the partial ones.
const (
	OutcomeNormal Outcome = iota
	OutcomeDown
	OutcomeThrottled
	OutcomeError
	// OutcomeTruncatedObject stores a prefix of the object and acknowledges the put.
	OutcomeTruncatedObject
	// OutcomeLostAcknowledgement stores the object and reports a failure.
	OutcomeLostAcknowledgement
	// OutcomeDelayedWrite reports a failure and stores the object later.
	OutcomeDelayedWrite
	// OutcomeShortBody ends a get's body early.
	OutcomeShortBody
	// OutcomeCorruptBody flips one bit in a get's body.
	OutcomeCorruptBody
)

// Decision is the treatment of one request.
type Decision struct {
	Latency time.Duration
	Outcome Outcome
	// OmitsChecksum is Faults.OmitsChecksums.
	OmitsChecksum bool
	// Expiration is the object's x-amz-expiration header, if it has one.
	Expiration string
	// fraction, in [0, 1), selects the damaged offset or the write delay.
	fraction float64
}

// GetDamageOffset returns where a body of the given size is cut or corrupted.
func (d Decision) GetDamageOffset(size int64) int64 { return int64(d.fraction * float64(size)) }

// GetWriteDelay returns the delay of OutcomeDelayedWrite.
func (d Decision) GetWriteDelay() time.Duration {
	return time.Duration(d.fraction * float64(maxWriteDelay))
}

// Stats holds a stand-in store's request counts, failed requests included, and its contents.
type Stats struct {
	Put     int64 `json:"put"`
	Get     int64 `json:"get"`
	Head    int64 `json:"head"`
	List    int64 `json:"list"`
	Delete  int64 `json:"delete"`
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// FaultInjector counts requests and draws their faults, for both Memory and s3sim. The zero value is ready and thread-safe.
type FaultInjector struct {
	mutex         sync.Mutex
	faults        Faults
	requestCounts [operationCount]int64
	tokenCount    float64
	refillTime    time.Time
}

// SetFaults replaces the active faults.
func (f *FaultInjector) SetFaults(faults Faults) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.faults = faults
}

// GetRequestCounts returns Stats without Objects and Bytes.
func (f *FaultInjector) GetRequestCounts() Stats {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	counts := f.requestCounts
	return Stats{Put: counts[OperationPut], Get: counts[OperationGet], Head: counts[OperationHead], List: counts[OperationList], Delete: counts[OperationDelete]}
}

// DecideRequest counts a request that arrived at now and returns its treatment. name is its object, if it has one.
func (f *FaultInjector) DecideRequest(operation Operation, name string, now time.Time, random *rand.Rand) Decision {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestCounts[operation]++
	decision := Decision{Latency: f.faults.LatencyP50, OmitsChecksum: f.faults.OmitsChecksums, fraction: random.Float64()}
	if f.faults.LatencyP99 > f.faults.LatencyP50 {
		sigma := math.Log(float64(f.faults.LatencyP99)/float64(f.faults.LatencyP50)) / normalP99
		decision.Latency = time.Duration(float64(f.faults.LatencyP50) * math.Exp(sigma*random.NormFloat64()))
	}
	if part := f.faults.ExpiringNamePart; part != "" && strings.Contains(name, part) {
		expiryDate := now.UTC().Truncate(24*time.Hour).AddDate(0, 0, 2).Format("Mon, 02 Jan 2006 15:04:05 GMT")
		decision.Expiration = fmt.Sprintf(`expiry-date=%q, rule-id="injected"`, expiryDate)
	}
	isPartial := random.Float64() < f.faults.PartialWriteRate
	switch {
	case f.faults.IsDown:
		decision.Outcome = OutcomeDown
	case !f.takeToken(now):
		decision.Outcome = OutcomeThrottled
	case random.Float64() < f.faults.ErrorRate:
		decision.Outcome = OutcomeError
	case operation == OperationGet && f.faults.CorruptedNamePart != "" && strings.Contains(name, f.faults.CorruptedNamePart):
		decision.Outcome, decision.fraction = OutcomeCorruptBody, 0.5
	case isPartial && operation == OperationPut:
		decision.Outcome = OutcomeTruncatedObject + Outcome(random.IntN(3))
	case isPartial && operation == OperationGet:
		decision.Outcome = OutcomeShortBody + Outcome(random.IntN(2))
	}
	return decision
}

// takeToken is a token bucket that holds one second of requests.
func (f *FaultInjector) takeToken(now time.Time) bool {
	rate := float64(f.faults.Throttle)
	if rate == 0 {
		return true
	}
	if now.After(f.refillTime) {
		f.tokenCount = min(rate, f.tokenCount+now.Sub(f.refillTime).Seconds()*rate)
		f.refillTime = now
	}
	if f.tokenCount < 1 {
		return false
	}
	f.tokenCount--
	return true
}
