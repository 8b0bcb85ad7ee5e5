package bench

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/client"
)

func TestGrayLoadTellsWrongAnswersFromErrors(t *testing.T) {
	load, key := newGrayLoad(nil, 1), getGrayKey(grayPut, 1)
	load.checkRead(grayGet, time.Now(), key, grayValueSize, getGrayValue(key, grayValueSize), nil)
	load.checkRead(grayGet, time.Now(), key, grayValueSize, getGrayValue(getGrayKey(grayPut, 121), grayValueSize), nil)
	load.checkRead(grayGet, time.Now(), key, grayValueSize, nil, client.ErrNotFound)
	load.checkRead(grayGet, time.Now(), key, grayValueSize, nil, client.ErrUnavailable)
	var failures Failures
	if load.addFailures(&failures); failures.WrongAnswerCount != 2 || failures.ErrorCount != 1 {
		t.Errorf("the failures are %+v, expected 2 wrong answers and 1 error", failures)
	}
}

func FuzzReadRESPReply(f *testing.F) {
	f.Add([]byte("$3\r\nabc\r\n"))
	f.Add([]byte("-TRYAGAIN\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := readRESPReply(bufio.NewReader(bytes.NewReader(data))); err == nil && !bytes.Contains(data, value) {
			t.Errorf("reply %q was read as %q", data, value)
		}
	})
}

func TestFaultStartsWithTheSlowSecondsBeforeItIsNamed(t *testing.T) {
	var seconds []grayLatencies
	for _, latency := range []float64{5, 40, 5, 6, 5, 5, 300, 900, 6, 5, 2000} {
		seconds = append(seconds, grayLatencies{grayPut: latency})
	}
	if second := findFaultSecond(seconds, 9); second != 6 {
		t.Errorf("the fault started in second %d, expected 6", second)
	}
}
