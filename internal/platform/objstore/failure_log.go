package objstore

import "log/slog"

// FailureLog logs the start and the end of each failure of a Client. It is not thread-safe.
type FailureLog struct {
	Client *Client
	Logger *slog.Logger

	isFailing bool
}

// LogChange writes a record if Client.GetRecentFailure has begun or ceased to fail since the previous call.
func (l *FailureLog) LogChange() {
	err := l.Client.GetRecentFailure()
	if err != nil && !l.isFailing {
		l.Logger.Warn("object requests fail", "error", err)
	} else if err == nil && l.isFailing {
		l.Logger.Info("object requests have no recent failure")
	}
	l.isFailing = err != nil
}
