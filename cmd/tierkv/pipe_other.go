//go:build !linux

package main

import "errors"

func countUnreadBytes(int) (int, error) { return 0, errors.ErrUnsupported }

func peekByte(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

func isLocked(int) bool { return false }
