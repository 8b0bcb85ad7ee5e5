package rpc

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/certificate"
)

func TestTokenMayEndInNewline(t *testing.T) {
	directory := certificate.Directory(t.TempDir())
	if err := directory.CreateAuthority(time.Now().Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
	files := certificate.Files{CA: directory.GetAuthorityFiles().Certificate}
	for token, isValid := range map[string]bool{"secret\n": true, "secret\r\n": true, "sec\nret": false, "\n": false} {
		dialer, err := NewDialer(Credentials{Files: files, Token: token})
		if isValid != (err == nil) || (isValid && dialer.token != "secret") {
			t.Errorf("token %q gives %q and error %v", token, dialer.token, err)
		}
	}
}
