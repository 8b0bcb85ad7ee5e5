package objstore_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestAnnouncedExpirationLastsUntilItsObjectHasNone(t *testing.T) {
	server, config := startS3sim(t)
	client, cluster := newRealClient(newS3Store(t, config)), strings.Repeat("0", 32)
	putAndCheck := func(name string, isAnnounced bool) {
		t.Helper()
		requireNoError(t, client.PutVerified(objstore.PriorityUpload, cluster+name, []byte{0}, getDeadline()))
		client.RefreshExpiration(objstore.PriorityCollection, getDeadline())
		if err := client.GetAnnouncedExpiration(); (err != nil) != isAnnounced {
			t.Fatalf("after a put of %s, the announcement is %v, expected one: %t", name, err, isAnnounced)
		}
	}
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{IsDirectoryBucket: true}})
	putAndCheck("/data/a", false)
	server.SetFaults(objstore.Faults{ExpiringNamePart: "/"})
	putAndCheck("/owner", false)
	putAndCheck("/changes/a", false)
	server.SetFaults(objstore.Faults{ExpiringNamePart: "/data/b"})
	putAndCheck("/data/b", true)
	putAndCheck("/data/c", true)
	server.SetFaults(objstore.Faults{})
	putAndCheck("/data/d", false)
}

func TestRuleForNoncurrentVersionsAnnouncesNoExpiration(t *testing.T) {
	const noncurrent = `<Rule><ID>old versions</ID><Status>Enabled</Status><Filter/>
		<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>
		<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration></Rule>`
	formatRule := func(status, filter string) string {
		return `<Rule><ID>other</ID><Status>` + status + `</Status>` + filter + `<Expiration><Days>9</Days></Expiration></Rule>`
	}
	for _, test := range []struct {
		rules       string
		isAnnounced bool
	}{
		{noncurrent, false},
		{noncurrent + formatRule("Disabled", ""), false},
		{noncurrent + formatRule("Enabled", "<Filter><Prefix>logs/</Prefix></Filter>"), false},
		{noncurrent + formatRule("Enabled", "<Filter><And><Prefix>data/</Prefix></And></Filter>"), true},
		{noncurrent + formatRule("Enabled", "<Prefix>da</Prefix>"), true},
		{noncurrent + formatRule("Enabled", "<Filter><ObjectSizeGreaterThan>1</ObjectSizeGreaterThan></Filter>"), true},
		{formatRule("Disabled", ""), true},
		{"", true},
	} {
		store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodHead:
				writer.Header().Set("X-Amz-Version-Id", "1")
				writer.Header().Set("X-Amz-Expiration", `expiry-date="Fri, 21 Dec 2046 00:00:00 GMT", rule-id="old%20versions"`)
			case test.rules == "":
				writer.WriteHeader(http.StatusForbidden)
			default:
				_, _ = io.WriteString(writer, "<LifecycleConfiguration>"+test.rules+"</LifecycleConfiguration>")
			}
		})))
		attributes, err := store.GetAttributes("data/object", getDeadline())
		if requireNoError(t, err); (attributes.Expiration != "") != test.isAnnounced {
			t.Errorf("with rules %s, the expiration is %q, expected one: %t", test.rules, attributes.Expiration, test.isAnnounced)
		}
	}
}
